"""A state holds two `defaultdict`s whose defaults are lambdas. A mend only swaps the two lines that make them, or
adds an unrelated lambda. Neither changes what the stage means, so its output must go on as it was, as on df82f81."""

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
MENDS = {
    "control": [LOW, HIGH, "state.spare = 0"],
    "swapped": [HIGH, LOW, ""],
    "added": [LOW, HIGH, "state.spare = collections.defaultdict(lambda: 0)"],
}

wrong = []
with Site() as site:
    site.workers(1)
    for name, lines in MENDS.items():
        site.write("stage.py", STAGE.format(LOW, HIGH, ""))
        source, stage = {"kind": "count", "tokens": 60, "rate": 10}, {"kind": "python", "file": "stage.py"}
        file = site.network(name, {"n": source, "span": stage, "out": {"kind": "sink"}})
        site.must("submit", file)
        until(lambda: site.saved(name))
        site.write("stage.py", STAGE.format(*lines))
        site.must("submit", file, "--mend")
        code = site.kahn("wait", name).returncode
        saved = np.frombuffer(site.must("cat", name, "out")).tolist()
        print(f"{name}: exit {code}, ends with {saved[-4:]}; {site.status(name).get('cause')}")
        if saved != [number % 4 for number in range(60)]:
            wrong.append(f"{name} (exit {code})")
assert not any(name.startswith("control") for name in wrong), "the control failed"
conclude(wrong and f"the output changed after these mends: {wrong}", "the output goes on as it was")
