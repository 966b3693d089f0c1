"""df82f81 submits a Python stage that keeps a seeded `np.random.Generator` in its state, as the manual advises. This build runs the same file.
Right: the job is resumed, as is one whose stage doesn't name `np.random` (the control)."""

import os
import sys

from _operators import *

STAGE = """
import kahn
import numpy as np


class Noise(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        state.kept = KEPT

    def fire(self, state, values):
        self.out.write(1.0)
"""


def resume(site, store, kept):
    (site.dir / "noise.py").write_text(STAGE.replace("KEPT", kept))
    processes = {
        "n": {"kind": "count", "tokens": 9},
        "noise": {"kind": "python", "file": "noise.py"},
        "out": {"kind": "sink"},
    }
    network = site.network("job", processes, [("n", "noise"), ("noise", "out")])
    site.kahn(
        store, "submit", network, binary=os.environ["OLD"], env={"PYTHONPATH": os.environ["OLD_PYTHON"]}
    )
    site.kahn(store, "init")
    return site.kahn(store, "run", network, "--workers", 1, "--threads", 1, check=False)


with Site() as site:
    site.env["KAHN_PYTHON"] = sys.executable
    assert resume(site, "control", "np.zeros(1)").returncode == 0, "the control"
    resumed = resume(site, "drawing", "np.random.default_rng(1)")
verdict(resumed.returncode and resumed.said, "it is resumed")
