"""A stage's state refers to one of its file's constants, as in `state.mode = LOUD`. The worker is killed once.

The restored state has a copy, which neither is nor equals the constant, so the total is wrong with exit 0. `Trial` and the
worker's own checks pass. Refusing such a state is right too. Control: no kill.
"""

import sys
import time

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import kahn
import numpy as np


class Mode:
    def __init__(self, name):
        self.name = name


QUIET, LOUD = Mode("quiet"), Mode("loud")


class CountLoud(kahn.Stage):
    values = kahn.In(np.uint64)
    total = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.mode, state.count = QUIET, 0

    def fire(self, state, values):
        if values[0] == 20:
            state.mode = LOUD
        if state.mode == LOUD:
            state.count += 1

    def finish(self, state):
        self.total.write(state.count)
"""


def total(kills):
    with Site() as site:
        site.write("stage.py", STAGE)
        source, stage = {"kind": "count", "tokens": 200, "rate": 10}, {"kind": "python", "file": "stage.py"}
        (worker,) = site.workers(1)
        if site.kahn(
            "submit", site.network("job", {"n": source, "sum": stage, "out": {"kind": "sink"}})
        ).returncode:
            return None
        until(lambda: site.status("job")["state"] != "waiting")
        if kills:
            time.sleep(14)
            worker.kill()
            site.worker()
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), np.uint64).tolist()
        print(f"kill: {kills}; exit {code}, saved {saved}; {site.status('job').get('cause')}")
        return None if code else saved


if total(False) not in (None, [180]):
    print("the control failed")
    sys.exit(2)
saved = total(True)
conclude(
    saved not in (None, [180]) and f"it saved {saved}, not [180], with exit 0",
    "the total is whole, or refused",
)
