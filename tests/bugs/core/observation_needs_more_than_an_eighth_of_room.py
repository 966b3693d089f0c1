"""An observation is run with room, and then with a `--memory` an eighth above the resident size that it reached.
Right: both finish (M3). The peak with room varies, and includes slack, so the cap is set from the least
peak of any run that has finished. What a run needs varies too, so three runs must keep to each cap."""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

FLAGS = ["--antennas", "44", "--seconds", "61", "--seed", "7741", "--workers", "1", "--threads", "1"]


def run(memory):
    with tempfile.TemporaryDirectory() as folder:
        words = [os.environ["KAHN"], "observe", *FLAGS, "--memory", memory, "--store", f"{folder}/store"]
        child = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        _, status, usage = os.wait4(child.pid, 0)
        return os.waitstatus_to_exitcode(status), usage.ru_maxrss // 1024


def thrice(memory):
    with ThreadPoolExecutor() as pool:
        return zip(*pool.map(run, [memory] * 3))


codes, held = thrice("6GiB")
assert not any(codes), f"the control failed: {codes}"
least = None
while not any(codes) and (least is None or min(held) < least):
    least = min(held)
    codes, held = thrice(f"{least * 9 // 8}MiB")
print(
    "WRONG:" if any(codes) else "RIGHT:",
    f"a run has finished in {least} MiB; under a cap of {least * 9 // 8} they exit {codes}, having held {held}",
)
sys.exit(any(codes))
