"""Two Python stages turn redshifts into distances, each in a cosmology that its `open` sets, as the manual says to set packages up. They begin on
two workers. One worker is killed, so that both then run on the other.

Right: each sink has its own cosmology's distances throughout. With --control, no worker is killed."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy import cosmology

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, trimmed, until, verdict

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


with Site() as site:
    network = kahn.Network("distances")
    for name in NAMES:
        parts = ("in", "live"), ("stage", Distance(name)), ("out", "sink")
        network.chain(*(network.add(f"{name}_{part}", kind, group=name) for part, kind in parts))
    workers = [site.worker() for _ in NAMES]
    site.await_workers(2)
    job = site.cluster.submit(network, workers=2)

    def feed(**more):
        for name in NAMES:
            with job.feed(f"{name}_in", **more) as feeder:
                feeder.write(np.ones(4))

    feed(keep_open=True)
    until(lambda: all(trimmed(job, f"{it}_in") == 32 for it in NAMES), 50, "a checkpoint", 0.5)
    if not is_control():
        workers[1].kill()
    feed(offset=32)
    job.wait(60)
    saved = {it: job.read(f"{it}_out", np.float64).tolist() for it in NAMES}
    right = {it: 8 * [float(getattr(cosmology, it).luminosity_distance(1).value.round())] for it in NAMES}
    verdict(saved != right and f"the job finished with {saved}", "each stage kept its own cosmology")
