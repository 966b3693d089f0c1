"""A Python stage keeps an astropy `QTable` in its state, with an index on a column of quantities. It is restored without that
index, as is one on a column of times, so the job fails after its worker is killed. Earlier builds kept the index.
Right: it finishes with the numbers of plain Python. In the control the column has no unit."""

import numpy as np
from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import astropy.units as u
import kahn
import numpy as np
from astropy.table import QTable

class Stage(kahn.Stage):
    memory = 400 << 20
    state_bytes = 64 << 10
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        state.bands = QTable({{"frequency": np.array([150.0, 50.0]) * {unit}, "hits": [0, 0]}})
        state.bands.add_index("frequency")

    def fire(self, state, values):
        row = state.bands.loc.with_index("frequency")[50 * {unit}]
        row["hits"] += 1
        self.out.write(float(row["hits"]))
"""


def is_right(unit):
    code, saved = halves(STAGE.format(unit=unit), kill=True)
    return code == 0 and np.array_equal(saved, np.arange(1, 401))


control(is_right("1"))
conclude(not is_right("u.MHz") and "the index was lost", "the index was kept")
