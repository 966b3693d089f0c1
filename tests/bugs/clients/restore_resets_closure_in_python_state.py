"""A stage is given a closure that keeps a total, and `start` puts it into the state. The worker is killed once. The
total must be that of all tokens, as on df82f81."""

import time

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import kahn
import numpy as np


def adder():
    total = 0

    def add(value):
        nonlocal total
        total += value
        return total

    return add


class Total(kahn.Stage):
    values = kahn.In(np.uint64)
    total = kahn.Out(np.uint64, shape=1)

    def __init__(self):
        self.add = adder()

    def start(self, state):
        state.add = self.add

    def fire(self, state, values):
        state.add(int(values[0]))

    def finish(self, state):
        self.total.write(state.add(0))
"""


def total(kills):
    with Site() as site:
        site.write("stage.py", STAGE)
        source, stage = {"kind": "count", "tokens": 150, "rate": 10}, {"kind": "python", "file": "stage.py"}
        (worker,) = site.workers(1)
        site.must("submit", site.network("job", {"n": source, "sum": stage, "out": {"kind": "sink"}}))
        until(lambda: site.status("job")["state"] == "running")
        if kills:
            time.sleep(12)
            worker.kill()
            site.worker()
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), np.uint64).tolist()
        print(f"kill: {kills}; exit {code}, saved {saved}; {site.status('job').get('cause')}")
        return saved


right = [sum(range(150))]
assert total(False) == right, "the control failed"
saved = total(True)
conclude(saved != right and f"it saved {saved}, not {right}", "the total is whole")
