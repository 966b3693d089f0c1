"""An installed package sets astropy's cosmology as it is imported. A script imports it, and then sets Planck18, astropy's own default.
Its stage calls the package.

docs/python-stages.md: "These settings do travel: ... astropy's constants, cosmology and ephemeris".
Right: the sink has what the same call gives in the script. With --control the script sets Planck15."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy.cosmology import default_cosmology

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

PACKAGE = """
from astropy.cosmology import default_cosmology

default_cosmology.set("WMAP9")

def distance(redshift):
    return default_cosmology.get().luminosity_distance(redshift).value.round()
"""

with Site() as site:
    packages = site.dir / "site-packages"
    (record := packages / "observatory-1.dist-info").mkdir(parents=True)
    (record / "METADATA").write_text("Name: observatory\nVersion: 1\nRequires-Dist: astropy\n")
    (record / "top_level.txt").write_text("observatory\n")
    (packages / "observatory.py").write_text(PACKAGE)
    site.env["PYTHONPATH"] += f":{packages}"
    sys.path.append(str(packages))
    import observatory

    default_cosmology.set("Planck15" if is_control() else "Planck18")

    class Distance(kahn.Stage):
        redshift = kahn.In(np.uint64, 1)
        distance = kahn.Out(np.float64, 1)
        memory = 256 << 20

        def fire(self, state, redshift):
            self.distance.write(observatory.distance(redshift))

    network = kahn.Network("distances")
    network.chain(
        network.add("in", "count", start=1, tokens=1),
        network.add("stage", Distance()),
        network.add("out", "sink"),
    )
    site.worker()
    job = site.cluster.submit(network)
    job.wait(200)
    saved, right = job.read("out", np.float64).item(), observatory.distance(1)
    verdict(
        saved != right and f"the job finished with {saved} Mpc, and the script gets {right}",
        "the stage has the script's cosmology",
    )
