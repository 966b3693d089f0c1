"""A job with a Python stage is cancelled under an earlier build, and the same network file is submitted under this
one. It must resume: "a build opens the stores of earlier ones, and resumes their jobs".

$OLD is the binary of df82f81, and $OLD_PYTHON the folder that has its package."""

import os

import numpy as np
from _clients import KAHN, Site, conclude, until

STAGE = """
import kahn
import numpy as np


class Total(kahn.Stage):
    values = kahn.In(np.uint64)
    OUTPUT = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.total = 0

    def fire(self, state, values):
        state.total += int(values[0])
        self.OUTPUT.write(state.total)
"""


def resumes(output, is_old):
    with Site() as site:
        site.write("stage.py", STAGE.replace("OUTPUT", output))
        source, stage = {"kind": "count", "tokens": 40, "rate": 10}, {"kind": "python", "file": "stage.py"}
        file = site.network("job", {"n": source, "total": stage, "out": {"kind": "sink"}})
        new = site.env
        if is_old:
            site.binary, site.env = os.environ["OLD"], new | {"PYTHONPATH": os.environ["OLD_PYTHON"]}
        (worker,) = site.workers(1)
        site.must("submit", file)
        until(lambda: site.saved("job"))
        site.must("cancel", "job")
        worker.terminate()
        worker.wait()
        site.binary, site.env = KAHN, new
        site.must("init")
        site.worker()
        for flags in [[], ["--accept-new-build"], ["--mend"]]:
            done = site.kahn("submit", file, *flags)
            print(f"{output}, old={is_old}, submit {flags}:", done.returncode, done.stderr.decode().strip())
            if done.returncode == 0:
                site.must("wait", "job")
                saved = np.frombuffer(site.must("cat", "job", "out"), np.uint64)
                return saved.tolist() == np.cumsum(range(40)).tolist()
        return False


assert resumes("total", False), "the control failed"
# The ports of the second are declared in alphabetical order, so its code is packed as it was.
stuck = [output for output in ["total", "whole"] if not resumes(output, True)]
conclude(stuck and f"{len(stuck)} of 2 unchanged jobs can be neither resumed nor mended", "they resume")
