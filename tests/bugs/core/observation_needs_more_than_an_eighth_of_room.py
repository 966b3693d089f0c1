"""An observation is run with room, and then with a `--memory` an eighth above the resident size that it reached.
Right: both finish (M3). The peak with room varies, so the cap is set from the least of three runs.
What a run needs varies too, so three runs must keep to the cap."""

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


with ThreadPoolExecutor() as pool:
    codes, peaks = zip(*pool.map(run, ["6GiB"] * 3))
assert not any(codes), f"the control failed: {codes}"
cap = min(peaks) * 9 // 8
with ThreadPoolExecutor() as pool:
    codes, held = zip(*pool.map(run, [f"{cap}MiB"] * 3))
print(
    "WRONG:" if any(codes) else "RIGHT:",
    f"peaks of {peaks} MiB with room; under a cap of {cap} they exit {codes}, having held {held}",
)
sys.exit(any(codes))
