"""A script seeds NumPy at its top, and its stage draws a weight in `start`. The job must save what the script itself
draws from that seed; or it must be refused, or fail."""

import numpy as np
from _clients import Site, conclude
from _stages import chain, control

STAGE = """
import kahn
import numpy as np

{top}


class Scale(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        {in_start}
        state.weight = np.random.normal()

    def fire(self, state, values):
        self.out.write(state.weight * values)
"""
SEED = "np.random.seed(42)"
RIGHT = (np.random.RandomState(42).normal() * np.arange(100)).tolist()


def is_silently_wrong(top, in_start):
    with Site() as site:
        file = chain(site, "job", STAGE.format(top=top, in_start=in_start), tokens=100)
        code = site.kahn("run", file, "--workers", 1, "--threads", 1).returncode
        saved = np.frombuffer(site.kahn("cat", "job", "out").stdout).tolist()
        print(f"seeded {'at the top' if top else 'in start'}: exit {code}, {saved[1:2]}; right: {RIGHT[1]}")
        return code == 0 and saved != RIGHT


control(not is_silently_wrong("", SEED))
conclude(
    is_silently_wrong(SEED, "") and "the job finished with an unseeded weight", "the seed was not dropped"
)
