"""A stage only reads an astropy `Quantity`: a global such as `50 * u.MHz`, or an attribute of an object of its own class. The checks of what is
outside the state call its `tobytes`, which raises. So the job is refused, or fails once a second copy of the stage shares the thread.

Right: the jobs finish, as on df82f81. Control: a plain array in its place."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import astropy.units as u
import kahn
import numpy as np


class Band:
    def __init__(self, channels):
        self.channels = channels


BAND = MADE


class Shift(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.uint64, shape=1)
    memory = 400 << 20

    def fire(self, state, values):
        self.result.write(int(values[0]) + len(getattr(BAND, "channels", BAND)))
"""


def finishes(site, name, made):
    code, saved, _ = run(site, name, STAGE.replace("MADE", made), copies=2)
    return code == 0 and saved == list(range(16, 116))


with Site() as site:
    control(finishes(site, "control", "Band(np.linspace(50, 80, 8))"))
    cases = {"global": "np.linspace(50, 80, 8) * u.MHz", "attribute": "Band(np.linspace(50, 80, 8) * u.MHz)"}
    failed = [name for name, made in cases.items() if not finishes(site, name, made)]
conclude(failed and f"a Quantity failed its job as: {failed}", "all finish")
