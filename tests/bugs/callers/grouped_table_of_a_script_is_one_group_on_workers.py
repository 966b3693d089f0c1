"""A script groups an astropy table of antennas by station. Its stage uses that global to write each station's total. Nothing fails.

docs/python-stages.md: "Your code travels in the job, with the attributes and globals that it uses".
Right: the sink has what the same call gives in the script. With --control the stage groups the table itself."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict
from astropy.table import Table

ANTENNAS = Table({"station": [0, 0, 1, 1], "gain": [1.0, 2.0, 3.0, 4.0]}).group_by("station")
REGROUPS = is_control()


def totals(power):
    grouped = ANTENNAS.group_by("station") if REGROUPS else ANTENNAS
    return power * np.array(grouped["gain"].groups.aggregate(np.sum))


class Stations(kahn.Stage):
    power = kahn.In(np.uint64, 1)
    totals = kahn.Out(np.float64, most=4)
    memory = 256 << 20

    def fire(self, state, power):
        self.totals.write(totals(power))


saved, right = saved_by(Stations(), [1]), totals(1).tolist()
verdict(saved != right and f"the job gives {saved}, and the script {right}", "each station has its total")
