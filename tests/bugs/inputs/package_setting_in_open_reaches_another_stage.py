"""Two Python stages turn redshifts into distances, each in a cosmology that its `open` sets, as the manual says to set packages up. They begin on
two workers. One worker is killed, so that both then run on the other.

Right: each sink has its own cosmology's distances throughout. With --control, no worker is killed."""

import kahn
import numpy as np
from _neighbours import saved_by
from astropy import cosmology

from _harness.verdicts import verdict

NAMES = ["WMAP5", "Planck15"]


class Distance(kahn.Stage):
    redshift = kahn.In(np.float64, 1)
    distance = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def __init__(self, name):
        self.name = name

    def open(self):
        cosmology.default_cosmology.set(self.name)

    def fire(self, state, redshift):
        self.distance.write(cosmology.default_cosmology.get().luminosity_distance(redshift).value.round())


saved = saved_by({name: Distance(name) for name in NAMES})
right = {it: 8 * [float(getattr(cosmology, it).luminosity_distance(1).value.round())] for it in NAMES}
verdict(saved != right and f"the job finished with {saved}", "each stage kept its own cosmology")
