"""A script sets astropy's cosmology to Planck18. Its stage uses only NumPy and scikit-image, and stays within the 128 MiB that
it declares. Its worker has 256 MiB.

docs/python-stages.md: "`memory` covers Python, its imports and one firing's arrays".
Right: the job finishes, and its Python has not imported astropy. With --control the script sets no cosmology."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy.cosmology import default_cosmology
from skimage import util

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

if not is_control():
    default_cosmology.set("Planck18")


class Invert(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    has_astropy = kahn.Out(np.float64, 1)

    def fire(self, state, number):
        util.invert(np.ones(72 << 20, np.uint8)[:100])
        self.has_astropy.write(float("astropy" in sys.modules))


with Site() as site:
    network = kahn.Network("images")
    network.chain(
        network.add("in", "count", start=1, tokens=50),
        network.add("stage", Invert()),
        network.add("out", "sink"),
    )
    site.worker(memory="256MiB")
    job = site.cluster.submit(network)
    try:
        job.wait(200)
        wrong = job.read("out", np.float64).any() and "the stage's Python has imported astropy"
    except kahn.JobStopped as stop:
        wrong = " ".join(str(stop).split())
    verdict(wrong, "the job finished without astropy")
