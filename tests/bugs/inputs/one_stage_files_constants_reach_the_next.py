"""A network file has two Python stages, each in a file of its own. The first file chooses astropy's constants of 2012 at its top, which the manual
says travel with it. The second chooses none. Each stage gives the Sun's mass.

Right: the second has today's value. With --control, the first file chooses none either."""

import sys
from pathlib import Path

import numpy as np
from astropy.constants import M_sun

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from connectors._connectors import Site, is_control, verdict

STAGE = """
import astropy.constants
import kahn

class Mass(kahn.Stage):
    tick = kahn.In("<u8")
    mass = kahn.Out("<f8", 1)

    def fire(self, state, tick):
        self.mass.write(float(astropy.constants.M_sun.value))
"""
CHOICE = "" if is_control() else "import astropy\nastropy.astronomical_constants.set('iau2012')\n"

with Site() as site:
    processes, channels = {}, []
    for name, top in ("first", CHOICE), ("second", ""):
        (file := site.dir / f"{name}.py").write_text(top + STAGE)
        processes[f"{name}_ticks"] = {"kind": "count", "tokens": 1}
        processes[name] = {"kind": "python", "file": str(file)}
        processes[f"{name}_out"] = {"kind": "sink"}
        channels += [f"{name}_ticks>{name}", f"{name}>{name}_out"]
    site.worker()
    site.call("submit", site.network_file(network("masses", processes, channels)))
    site.call("wait", "masses")
    (mass,) = site.cluster.job("masses").read("second_out", np.float64)
    verdict(
        mass != M_sun.value and f"the second stage saved {mass} kg, and by itself it gives {M_sun.value}",
        "the second stage has its own constants",
    )
