"""`start` makes one choice of two with the generator that its file's top seeds. Each job must make the same choice, or be
refused."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import random

import kahn
import numpy as np

random.seed(1)


class Stage(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def start(self, state):
        state.gain = {generator}.choice([1, 2])

    def fire(self, state, values):
        self.out.write(values * state.gain)
"""


def answers(generator, jobs):
    with Site() as site:
        results = [run(site, f"job{n}", STAGE.format(generator=generator), tokens=2) for n in range(jobs)]
        return {saved[1] for code, saved, _ in results if code == 0}


control(answers("random.Random(1)", 3) == {1})
found = answers("random", 12)
conclude(found - {1} and f"the jobs chose {found}, and plain Python 1", "each chose alike, or was refused")
