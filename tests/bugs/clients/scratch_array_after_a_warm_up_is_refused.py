"""`start` warms a function up on random numbers, which it throws away, and then makes scratch space with `np.empty`. NumPy hands
it the freed numbers' memory. `fire` fills that before it reads it, so the stage is deterministic, and its job must run.
The control makes the scratch space with `np.zeros`."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import kahn
import numpy as np


class Stage(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def start(self, state):
        np.fft.fft(np.random.randn(16))
        self.scratch = np.{maker}(16)

    def fire(self, state, values):
        self.scratch[:] = 2
        self.out.write(int(self.scratch.mean()) * values)
"""


def works(maker):
    with Site() as site:
        return run(site, maker, STAGE.format(maker=maker), tokens=4)[:2] == (0, [0, 2, 4, 6])


control(works("zeros"))
conclude(not works("empty") and "a sound stage is refused", "it runs")
