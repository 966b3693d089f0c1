"""df82f81 checkpoints a Python stage whose `reads` chooses its left input, which is live and idle. This build mends it to read the right one.
Right: the next firing reads what the new code says, as when this build began the job (the control)."""

import os
import struct
import sys

from _operators import *

STAGE = """
import kahn
import numpy as np


class Choose(kahn.Stage):
    left = kahn.In(np.uint64)
    right = kahn.In(np.uint64)
    out = kahn.Out(np.uint64, shape=1)

    def reads(self, state):
        return [self.SIDE]

    def fire(self, state, left, right):
        self.out.write((right if left is None else left)[0])
"""
ONE = struct.pack("<Q", 1)


def after_the_seam(site, store, first, env):
    stage, build = site.dir / "choose.py", {"binary": first, "env": env}
    stage.write_text(STAGE.replace("SIDE", "left"))
    processes = {
        "sky": {"kind": "live"},
        "twos": {"kind": "count", "start": 2, "step": 0, "tokens": 3},
        "choose": {"kind": "python", "file": "choose.py"},
        "out": {"kind": "sink"},
    }
    network = site.network(
        "job", processes, [("sky", "choose.left"), ("twos", "choose.right"), ("choose", "out")]
    )
    site.kahn(store, "submit", network, **build)
    site.kahn(store, "feed", "job", "sky", "--keep-open", input=ONE * 10, **build)
    workers = site.workers(store, 1, "--allow-programs", **build)
    until(
        lambda: site.status(store, "job", **build)["live_sources"]["sky"]["trimmed"] == 80, 60, "a checkpoint"
    )
    site.kill(*workers)
    site.kahn(store, "init")
    workers = site.workers(store, 1, "--allow-programs")
    stage.write_text(STAGE.replace("SIDE", "right"))
    site.kahn(store, "submit", network, "--mend")
    site.kahn(store, "feed", "job", "sky", input=ONE * 20)
    site.kahn(store, "wait", "job")
    site.kill(*workers)
    return [value for (value,) in struct.iter_unpack("<Q", site.kahn(store, "cat", "job", "out").stdout)][10:]


with Site() as site:
    site.env["KAHN_PYTHON"] = sys.executable
    control = after_the_seam(site, "control", KAHN, {})
    assert control == [2, 2, 2], control
    saved = after_the_seam(site, "upgraded", os.environ["OLD"], {"PYTHONPATH": os.environ["OLD_PYTHON"]})
verdict(
    saved != control and f"after the seam it saves {saved}, and not {control}", "it reads the right input"
)
