"""`open` builds an object, and the state refers to it and to a part of it. The job must finish, also after a kill."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import time

import kahn
import numpy as np


class Model:
    def __init__(self):
        self.table = {table}
        self.other = {other}


class Stage(kahn.Stage):
    values = kahn.In(np.uint64, shape=1)
    out = kahn.Out(np.float64, shape=1)

    def open(self):
        self.model = Model()

    def fire(self, state, values):
        state.model, state.row = self.model, self.model.table[0]
        self.out.write(float(state.row.sum()))
"""


def finishes(table, other="None"):
    code, saved = halves(STAGE.format(table=table, other=other), kill=True)
    return code == 0 and saved.tolist() == [8] * 400


control(finishes("[np.ones(8)]"))
cases = {
    "the object notes when it was loaded": ("[np.ones(8)]", "time.time()"),
    "its table was computed from a transposed one": ("np.ones((2, 3, 4)).transpose(1, 0, 2) * 1.0",),
}
conclude("; ".join(name for name, case in cases.items() if not finishes(*case)), "each finished")
