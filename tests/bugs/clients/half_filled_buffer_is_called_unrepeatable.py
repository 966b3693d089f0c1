"""A deterministic stage makes a buffer with `np.empty` once it knows its tokens' length, fills it row by row, and
never reads a row that it has not written. Its job must finish, as on df82f81."""

import numpy as np
from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np


class Median(kahn.Stage):
    values = kahn.In(np.uint64)
    median = kahn.Out(np.float64, shape=1)
    state_bytes = 1 << 20

    def start(self, state):
        state.filled = 0

    def fire(self, state, values):
        if state.filled == 0:
            state.rows = np.MAKE((10, len(values)))
        state.rows[state.filled] = values
        state.filled += 1
        if state.filled == 10:
            self.median.write(np.median(state.rows))
            state.filled = 0
"""


def failures(make):
    count = 0
    with Site() as site:
        site.write("stage.py", STAGE.replace("MAKE", make))
        for name in ["one", "two", "three"]:
            source, stage = {"kind": "count", "tokens": 100}, {"kind": "python", "file": "stage.py"}
            file = site.network(name, {"n": source, "median": stage, "out": {"kind": "sink"}})
            done = site.kahn("run", file, "--workers", 1, "--threads", 1)
            print(make, done.returncode, site.status(name).get("cause"))
            saved = np.frombuffer(site.must("cat", name, "out")).tolist()
            count += bool(done.returncode or saved != [4.5 + 10 * step for step in range(10)])
    return count


assert not failures("zeros"), "the control failed"
count = failures("empty")
conclude(count and f"{count} of 3 jobs of a deterministic stage failed", "they finish")
