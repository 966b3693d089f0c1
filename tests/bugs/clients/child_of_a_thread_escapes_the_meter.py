"""A `command` with the usual 64 MiB starts a child from its second thread, as Go, Java and thread pools do. The child takes
400 MiB, on a worker of 256 MiB. Right: the job fails for its `memory`, as it does if the first thread starts the child."""

import sys

from _clients import Site, conclude

PROGRAM = """
import subprocess, sys, threading

def work():
    subprocess.run([sys.executable, "-c", "import time; held = b'x' * (400 << 20); time.sleep(2); print(len(held) >> 20)"])

threading.Thread(target=work).{how}()
"""


def trial(how):
    with Site() as site:
        site.workers(1, memory="256MiB")
        processes = {
            "one": {"kind": "count", "tokens": 1},
            "run": {"kind": "command", "command": [sys.executable, "-c", PROGRAM.format(how=how)]},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes))
        done = site.kahn("wait", "job")
        print(f"Thread.{how}: exit {done.returncode}, saved {site.must('cat', 'job', 'out')}")
        return b"raise `memory`" in done.stderr


assert trial("run"), "the control failed"
conclude(not trial("start") and "a command of 64 MiB held 400 MiB for 2 s, and finished", "it was stopped")
