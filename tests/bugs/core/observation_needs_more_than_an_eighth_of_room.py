"""An observation is run with room, and then with a `--memory` an eighth above the resident size that it reached.
Right: both finish (M3). The peak with room varies, so the cap is set from the least of three runs."""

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
code, held = run(f"{cap}MiB")
print(
    "WRONG:" if code else "RIGHT:",
    f"peaks of {peaks} MiB with room; under a cap of {cap} it exits {code}, having held {held}",
)
sys.exit(1 if code else 0)
