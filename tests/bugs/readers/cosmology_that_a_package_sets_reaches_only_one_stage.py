"""An installed package chooses astropy's cosmology as it is imported. Two processes of one stage import it in `open`, as the manual
says to set packages up, and run on one thread. Each turns redshifts into distances.

Right: both have the package's cosmology. With --control each has a worker of its own."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy import cosmology

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

PACKAGE = "from astropy import cosmology\ncosmology.default_cosmology.set('WMAP5')\n"
NAMES, WORKERS = ["north", "south"], 2 if is_control() else 1


class Distance(kahn.Stage):
    redshift = kahn.In(np.uint64, 1)
    distance = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def open(self):
        import observatory  # noqa: F401

    def fire(self, state, redshift):
        self.distance.write(cosmology.default_cosmology.get().luminosity_distance(redshift).value.round())


with Site() as site:
    (packages := site.dir / "site-packages").mkdir()
    (packages / "observatory.py").write_text(PACKAGE)
    site.env["PYTHONPATH"] += f":{packages}"
    network = kahn.Network("distances")
    for name in NAMES:
        redshifts = network.add(f"{name}_in", "count", start=1, tokens=1, group=name)
        network.chain(
            redshifts,
            network.add(name, Distance(), group=name),
            network.add(f"{name}_out", "sink", group=name),
        )
    for _ in range(WORKERS):
        site.worker()
    site.await_workers(WORKERS)
    job = site.cluster.submit(network, workers=WORKERS)
    job.wait(50)
    saved = [job.read(f"{name}_out", np.float64).item() for name in NAMES]
    right = cosmology.WMAP5.luminosity_distance(1).value.round()
    verdict(
        saved != [right, right] and f"the job finished with {saved} Mpc, and both should be {right}",
        "both have the package's cosmology",
    )
