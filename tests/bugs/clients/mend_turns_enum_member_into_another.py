"""A state holds `Mode.KEEP`, of an enum that is numbered by `auto()`. A mend adds a member before it. The state must
still hold `Mode.KEEP`."""

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import enum

import kahn
import numpy as np

Mode = enum.Enum("Mode", "MEMBERS")


class Gate(kahn.Stage):
    values = kahn.In(np.uint64)
    kept = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.mode = Mode.KEEP

    def fire(self, state, values):
        self.kept.write(values[0] if state.mode.name == "KEEP" else 0)
"""


def is_right(members):
    with Site() as site:
        site.workers(1)
        site.write("stage.py", STAGE.replace("MEMBERS", "BLANK KEEP"))
        source, stage = {"kind": "count", "tokens": 50, "rate": 10}, {"kind": "python", "file": "stage.py"}
        file = site.network("job", {"n": source, "gate": stage, "out": {"kind": "sink"}})
        site.must("submit", file)
        until(lambda: site.saved("job"))
        site.write("stage.py", STAGE.replace("MEMBERS", members))
        site.must("submit", file, "--mend")
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), np.uint64).tolist()
        print(f"{members}: exit {code}, ends with {saved[-3:]}")
        return saved == list(range(50))


assert is_right("BLANK KEEP IDLE"), "the control failed"
conclude(not is_right("IDLE BLANK KEEP") and "the state's member became another", "it is the same member")
