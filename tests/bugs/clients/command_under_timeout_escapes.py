"""A `command` runs its program under coreutils' `timeout`, which makes a process group of its own. `cancel` must kill
the program, and so must passing `memory`."""

import os
import sys
import time
from pathlib import Path

from _clients import Site, conclude, until

PROGRAM = """
import os, sys, time
open(sys.argv[1] + ".new", "w").write(str(os.getpid()))
os.rename(sys.argv[1] + ".new", sys.argv[1])
kept = []
for _ in range(int(sys.argv[2])):
    kept.append(b"x" * (10 << 20))
    time.sleep(0.05)
time.sleep(100)
"""


def resident_mib(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
    except OSError:
        return 0


def attempt(wrapper, steps):
    with Site() as site:
        mark = site.dir / "pid"
        words = [*wrapper, sys.executable, str(site.write("program.py", PROGRAM)), str(mark), str(steps)]
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 1},
                "step": {"kind": "command", "command": words},
                "out": {"kind": "sink"},
            },
        )
        site.workers(1, memory="256MiB")
        site.must("submit", network)
        pid = int(until(lambda: mark.exists() and mark.read_text()))
        if not steps:
            site.must("cancel", "job")
        time.sleep(10)
        held = resident_mib(pid)
        print(
            f"{wrapper[:1]}, {'past its 64 MiB' if steps else 'cancelled'}: 10 s later the job is "
            f"{site.status('job')['state']}, and the program",
            f"has {held} MiB" if held else "is gone",
        )
        for left in {pid, int(mark.read_text())}:
            if resident_mib(left):
                os.kill(left, 9)
        return held > 0


assert not attempt(["env"], 0) and not attempt(["env"], 40), "the control failed"
wrong = [
    name
    for name, steps in [("a cancel", 0), ("its memory limit and the worker's", 40)]
    if attempt(["timeout", "600"], steps)
]
conclude(wrong and f"the program outlived {' and '.join(wrong)}", "the program was killed each time")
