"""A Python stage is a state machine: `state.step` is one of its own methods. df82f81 and 665b144 take it.
Right: it runs, as it does if `state.step` is the plain function (the control)."""

import struct
import sys

from _operators import *

STAGE = """
import kahn
import numpy as np


class Machine(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.step = STEP

    def double(self, value):
        return 2 * value

    def fire(self, state, values):
        self.out.write(state.step(FIRST int(values[0])))
"""


def run(site, store, step, first):
    (site.dir / "machine.py").write_text(STAGE.replace("STEP", step).replace("FIRST ", first))
    processes = {
        "n": {"kind": "count", "tokens": 3},
        "machine": {"kind": "python", "file": "machine.py"},
        "out": {"kind": "sink"},
    }
    network = site.network("job", processes, [("n", "machine"), ("machine", "out")])
    if (done := site.kahn(store, "run", network, "--workers", 1, "--threads", 1, check=False)).returncode:
        return done.said.splitlines()[0]
    return site.kahn(store, "cat", "job", "out").stdout != struct.pack("<3Q", 0, 2, 4) and "other bytes"


with Site() as site:
    site.env["KAHN_PYTHON"] = sys.executable
    assert not run(site, "control", "Machine.double", "self, "), "the control"
    wrong = run(site, "bound", "self.double", "")
verdict(wrong, "it runs")
