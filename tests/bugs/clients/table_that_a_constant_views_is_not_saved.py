"""A state has a table, and one of the stage's own objects, which holds a row of that table. What the stage adds to the
other rows must outlast a kill."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import kahn
import numpy as np


class Beam:
    def __init__(self, power):
        self.power = power


class Stage(kahn.Stage):
    values = kahn.In(np.uint64, shape=1)
    out = kahn.Out(np.float64, shape=1)

    def __init__(self):
        self.power = np.zeros((2, 4))
        self.beams = [Beam(row) for row in self.power]

    def start(self, state):
        state.power, state.chosen = self.power, None

    def fire(self, state, values):
        if values[0] == 80:
            state.chosen = {chosen}
        if values[0] % 100 == 99:
            state.power[1] += 100
            self.out.write(state.power[1, 0])
"""


def is_right(chosen, kill):
    code, saved = halves(STAGE.format(chosen=chosen), kill)
    print("  the totals are", saved)
    return code == 0 and saved.tolist() == [100, 200, 300, 400]


control(is_right("self.beams[0]", kill=False) and is_right("0", kill=True))
conclude(not is_right("self.beams[0]", kill=True) and "the kill changed the totals", "the totals are kept")
