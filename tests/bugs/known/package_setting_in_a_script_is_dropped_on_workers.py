"""A script chooses astropy's constants at its top, as astropy's manual says. Its stage turns solar masses into kilograms.

Right: the job is refused or fails, or it saves what the stage's own function gives in the script. Control: nothing is chosen.
"""

import sys

import astropy

if "--control" not in sys.argv:
    astropy.astronomical_constants.set("iau2012")
    astropy.physical_constants.set("codata2010")

import astropy.constants
import kahn
import numpy as np

from connectors._connectors import Site, verdict


def kilograms(suns):
    return float(suns * astropy.constants.M_sun.value)


class Weigh(kahn.Stage):
    suns = kahn.In(np.uint64, 1)
    mass = kahn.Out(np.float64, 1)

    def fire(self, state, suns):
        self.mass.write(kilograms(int(suns[0])))


with Site() as site:
    site.worker()
    try:
        network = kahn.Network("masses")
        network.chain(
            network.add("suns", "count", start=1, tokens=1),
            network.add("weigh", Weigh()),
            network.add("out", "sink"),
        )
        job = site.cluster.submit(network)
        job.wait(60)
    except (kahn.BadInput, kahn.JobStopped) as error:
        verdict("--control" in sys.argv and f"the control is refused: {error}", f"it is not run: {error}")
    [saved] = job.read("out", np.float64).tolist()
    verdict(
        saved != kilograms(1) and f"the job finished with {saved}, and the script gives {kilograms(1)}",
        "both agree",
    )
