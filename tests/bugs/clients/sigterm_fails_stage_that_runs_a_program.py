"""A Python stage runs a program in `fire`. Its worker is stopped as a service manager does by default, with SIGTERM to
every one of its processes. The job must move to the other worker and finish, as on df82f81."""

import contextlib
import os
import signal

import numpy as np
from _clients import Site, children, conclude, interpreters, until

STAGE = """
import subprocess

import kahn
import numpy as np


class Call(kahn.Stage):
    values = kahn.In(np.uint64)
    same = kahn.Out(np.uint64, shape=1)

    def fire(self, state, values):
        self.same.write(subprocess.check_output(["sh", "-c", "sleep 0.3; cat"], input=values.tobytes()))
"""


def family(pid):
    return [pid, *(it for child in children(pid) for it in family(child))]


def finishes(to_all):
    with Site() as site:
        site.write("stage.py", STAGE)
        source, stage = {"kind": "count", "tokens": 15, "rate": 5}, {"kind": "python", "file": "stage.py"}
        (worker,) = site.workers(1)
        site.must(
            "submit",
            site.network("job", {"n": source, "call": stage, "out": {"kind": "sink"}}),
            "--workers",
            1,
        )
        until(lambda: site.saved("job"))
        site.workers(1)
        until(lambda: any(map(children, interpreters(worker))), gap=0.01)
        for pid in family(worker.pid) if to_all else [worker.pid]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        code = site.kahn("wait", "job").returncode
        print(f"to all: {to_all}; exit {code};", str(site.status("job").get("cause"))[:200])
        return np.frombuffer(site.must("cat", "job", "out"), np.uint64).tolist() == list(range(15))


assert finishes(False), "the control failed"
conclude(
    not all(finishes(True) for _ in range(4)) and "stopping a worker failed its job",
    "the job moved and finished",
)
