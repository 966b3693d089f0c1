"""A Python stage keeps each antenna's latest power in an astropy table. One antenna is flagged for good, by a hard mask on that column.
It writes the sum at the end. Its worker is killed on the way.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: the flagged antenna is left out. With --control nothing is killed."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict
from astropy.table import MaskedColumn, Table

RIGHT = [3.0]


class Powers(kahn.Stage):
    antenna = kahn.In(np.uint64, 1)
    total = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def start(self, state):
        state.table = Table({"power": MaskedColumn(np.zeros(4), mask=[True, False, False, False])})
        state.table["power"].harden_mask()

    def fire(self, state, antenna):
        state.table["power"][int(antenna[0])] = 1

    def finish(self, state):
        self.total.write(float(state.table["power"].sum()))


saved = saved_by(Powers(), range(4), range(4), kill=not is_control())
verdict(saved != RIGHT and f"the sum is {saved}, and not {RIGHT}", "the flagged antenna is left out")
