"""A deterministic Python stage keeps in `state` an array and views of its rows. Its totals must be right after a worker
is killed, and when it also keeps its last input; or the job must fail or be refused."""

import time

import numpy as np
from _clients import Site, conclude, interpreters, until

STAGES = """
import kahn
import numpy as np


class Totals(kahn.Stage):
    values = kahn.In(np.uint64)
    totals = kahn.Out(np.uint64, shape=2)

    def start(self, state):
        state.table = np.zeros((2, 4), np.uint64)
        state.count, state.total = state.table

    def fire(self, state, values):
        key = int(values[0]) % 4
        state.count[key] += 1
        state.total[key] += values[0]

    def finish(self, state):
        self.totals.write(state.table.sum(axis=1))


class TotalsAndLast(Totals):
    def fire(self, state, values):
        state.last = values
        super().fire(state, values)
"""
EXPECTED = [3000, 3000 * 2999 // 2]


def attempt(stage, kills):
    with Site() as site:
        site.write("stages.py", STAGES)
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 3000, "rate": 500},
                "totals": {"kind": "python", "file": "stages.py", "class": stage},
                "out": {"kind": "sink"},
            },
        )
        workers = site.workers(2)
        if site.kahn("submit", network).returncode:
            return False
        if kills:
            until(lambda: site.status("job")["state"] != "waiting")
            time.sleep(3.5)
            next((worker for worker in workers if interpreters(worker)), workers[1]).kill()
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), "<u8").tolist()
        print(f"{stage}, kills={kills}: exit {code}, saved {saved}, right is {EXPECTED}")
        return code == 0 and saved != EXPECTED


assert not attempt("Totals", False), "the control failed"
wrong = [
    name
    for name, case in [("after a kill", ("Totals", True)), ("with no fault", ("TotalsAndLast", False))]
    if attempt(*case)
]
conclude(wrong and f"wrong totals with exit 0: {' and '.join(wrong)}", "no wrong total was saved")
