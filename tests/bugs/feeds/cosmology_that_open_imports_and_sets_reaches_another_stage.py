"""Two Python stages write the Hubble constant of astropy's default cosmology. One sets WMAP5 in `open`, and the other sets none.
Both import astropy where they use it, and they share a thread.

docs/python-stages.md: "set up packages in `open`", and of the cosmology, "each stage has those to itself".
Right: the second stage has Planck18's constant. With --control each stage has a worker of its own."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

RIGHT = {"chosen": [70.2], "usual": [67.66]}


class Hubble(kahn.Stage):
    tick = kahn.In(np.uint64, 1)
    constant = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def __init__(self, name):
        self.name = name

    def open(self):
        from astropy.cosmology import default_cosmology

        if self.name:
            default_cosmology.set(self.name)

    def fire(self, state, tick):
        from astropy.cosmology import default_cosmology

        self.constant.write(default_cosmology.get().H0.value)


with Site() as site:
    network = kahn.Network("neighbours")
    for name, cosmology in ("chosen", "WMAP5"), ("usual", None):
        network.chain(
            network.add(f"{name}_in", "count", tokens=1, group=name),
            network.add(name, Hubble(cosmology), group=name),
            network.add(f"{name}_out", "sink", group=name),
        )
    workers = [site.worker() for _ in range(2 if is_control() else 1)]
    job = site.cluster.submit(network, workers=len(workers))
    job.wait(200)
    saved = {name: job.read(f"{name}_out", np.float64).tolist() for name in RIGHT}
    verdict(saved != RIGHT and f"the job finished with {saved}", "each stage kept its own cosmology")
