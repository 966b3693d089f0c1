"""A state holds two `defaultdict`s, both with `lambda: 0.0`, which is a bug in the first. A mend puts that one right.
The job must then run the new code, or fail by name."""

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import collections

import kahn
import numpy as np


class Span(kahn.Stage):
    values = kahn.In(np.uint64)
    width = kahn.Out(np.float64, shape=1)
    state_bytes = 1 << 20

    def start(self, state):
        {}
        {}
        {}

    def fire(self, state, values):
        value = float(values[0])
        key = value // 4
        state.low[key] = min(state.low[key], value)
        state.high[key] = max(state.high[key], value)
        self.width.write(state.high[key] - state.low[key])
"""
LOW = "state.low = collections.defaultdict(lambda: 1e6)"
HIGH = "state.high = collections.defaultdict(lambda: 0.0)"


def goes_on_wrongly(first):
    with Site() as site:
        site.workers(1)
        site.write("stage.py", STAGE.format(LOW.replace("1e6", first), HIGH, ""))
        source, stage = {"kind": "count", "tokens": 60, "rate": 10}, {"kind": "python", "file": "stage.py"}
        file = site.network("job", {"n": source, "span": stage, "out": {"kind": "sink"}})
        site.must("submit", file)
        until(lambda: site.saved("job"))
        site.write("stage.py", STAGE.format(LOW, HIGH, ""))
        site.must("submit", file, "--mend")
        code = site.kahn("wait", "job").returncode
        last = np.frombuffer(site.must("cat", "job", "out")).tolist()[-4:]
        print(f"from {first}: exit {code}, ends with {last}")
        return code == 0 and last != [0, 1, 2, 3]


assert not goes_on_wrongly("-1.0"), "the control failed"
conclude(goes_on_wrongly("0.0") and "the mended job ran the old lambda", "the old code does not run")
