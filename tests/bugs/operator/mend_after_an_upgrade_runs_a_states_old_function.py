"""df82f81 checkpoints a Python stage whose state holds one of its own functions. This build resumes the job, and then mends that function.
Right: after the seam the new code runs, as it does if this build began the job (the control)."""

import os
import struct
import sys

from _operators import *

STAGE = """
import kahn
import numpy as np


def scaled(value):
    return value * GAIN


class Scale(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.step = scaled

    def fire(self, state, values):
        self.out.write(state.step(int(values[0])))
"""
numbers = lambda values: b"".join(struct.pack("<Q", value) for value in values)


def trial(site, store, first, env):
    """Returns what the last token was multiplied by."""
    stage = site.dir / "scale.py"
    stage.write_text(STAGE.replace("GAIN", "1"))
    processes = {
        "sky": {"kind": "live"},
        "scale": {"kind": "python", "file": "scale.py"},
        "out": {"kind": "sink"},
    }
    network = site.network("job", processes, [("sky", "scale"), ("scale", "out")])
    site.kahn(store, "submit", network, binary=first, env=env)
    for end, build in (100, {"binary": first, "env": env}), (200, {}):
        site.kill(*site.children)
        site.kahn(store, "init", **build)
        site.workers(store, 1, "--allow-programs", **build)
        site.kahn(store, "feed", "job", "sky", "--keep-open", input=numbers(range(end)), **build)
        status = lambda: site.status(store, "job", **build)
        until(lambda: status()["sinks"]["out"]["saved_bytes"] == 8 * end, 60, "it is saved")
        until(lambda: status()["live_sources"]["sky"]["trimmed"], 60, "a checkpoint")
    stage.write_text(STAGE.replace("GAIN", "10"))
    site.kahn(store, "submit", network, "--mend")
    site.kahn(store, "feed", "job", "sky", input=numbers(range(300)))
    site.kahn(store, "wait", "job")
    return struct.unpack("<300Q", site.kahn(store, "cat", "job", "out").stdout)[-1] // 299


with Site() as site:
    site.env["KAHN_PYTHON"] = sys.executable
    assert trial(site, "control", KAHN, {}) == 10, "the control"
    gain = trial(site, "upgraded", os.environ["OLD"], {"PYTHONPATH": os.environ["OLD_PYTHON"]})
verdict(gain != 10 and f"after the mend to 10, tokens are multiplied by {gain}", "the new code runs")
