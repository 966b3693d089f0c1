"""A stage sets astropy's cosmology in `open`, and its script has another for its own use. Firings must get the stage's."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import kahn
import numpy as np
from astropy.cosmology import default_cosmology
{top}

class Stage(kahn.Stage):
    memory = 400 << 20
    values = kahn.In(np.uint64, shape=1)
    out = kahn.Out(np.float64, shape=1)

    def open(self):
        default_cosmology.set("WMAP5")

    def fire(self, state, values):
        self.out.write(default_cosmology.get().H0.value)
"""


def saved(top):
    return set(halves(STAGE.format(top=top), kill=False)[1].tolist())


control(saved("") == {70.2})
found = saved('default_cosmology.set("WMAP9")')
conclude(found != {70.2} and f"H0 was {found}, and not 70.2", "firings had the stage's cosmology")
