"""A FITS header has a `PC` matrix that is the identity, and a left-over `CROTA2`, which wcslib then ignores. A stage
gets its `WCS` from the script, and writes the sky position of a pixel.

docs/python-stages.md: a stage's attributes travel with it, and "astropy's `WCS` ... behave as before".
Right: the sink has the position that the script gets. With --control the header has no `CROTA2`."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy.io import fits
from astropy.wcs import WCS

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

HEADER = {
    "CTYPE1": "RA---SIN",
    "CRVAL1": 30.0,
    "CDELT1": -0.01,
    "CRPIX1": 1.0,
    "CTYPE2": "DEC--SIN",
    "CRVAL2": 45.0,
    "CDELT2": 0.01,
    "CRPIX2": 1.0,
    "PC1_1": 1.0,
    "PC1_2": 0.0,
    "PC2_1": 0.0,
    "PC2_2": 1.0,
    **({} if is_control() else {"CROTA2": 20.0}),
}


class Locate(kahn.Stage):
    pixel = kahn.In(np.uint64, 1)
    place = kahn.Out(np.float64, 2)
    memory = 256 << 20

    def __init__(self, sky):
        self.sky = sky

    def fire(self, state, pixel):
        self.place.write(self.sky.wcs_pix2world([[pixel[0], 0]], 0)[0])


with Site() as site:
    sky = WCS(fits.Header(HEADER))
    network = kahn.Network("places")
    network.chain(
        network.add("in", "count", start=100, tokens=1),
        network.add("stage", Locate(sky)),
        network.add("out", "sink"),
    )
    site.worker()
    job = site.cluster.submit(network)
    job.wait(200)
    saved, right = job.read("out", np.float64).ravel(), sky.wcs_pix2world([[100, 0]], 0)[0]
    verdict(
        not np.allclose(saved, right)
        and f"the job finished with {saved} degrees, and the script gets {right}",
        "the stage has the script's WCS",
    )
