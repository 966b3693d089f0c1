"""A script reads a catalogue from a FITS file, and keeps that file in an attribute of the table. Its stage uses only a column.

docs/python-stages.md: a stage's attributes and the globals that it uses travel with it.
Right: the job finishes with that column's value. With --control the table has no such attribute."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy.io import fits
from astropy.table import Table

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict


class Flux(kahn.Stage):
    row = kahn.In(np.uint64, 1)
    flux = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def __init__(self, catalogue):
        self.catalogue = catalogue

    def fire(self, state, row):
        self.flux.write(float(self.catalogue["flux"][row[0]]))


with Site() as site:
    Table({"flux": [1.5, 2.5]}).write(path := site.dir / "catalogue.fits")
    catalogue = Table.read(file := fits.open(path))
    if not is_control():
        catalogue.file = file
    network = kahn.Network("fluxes")
    try:
        stage = network.add("stage", Flux(catalogue))
    except kahn.StageError as error:
        verdict(str(error), "")
    network.chain(network.add("in", "count", start=1, tokens=1), stage, network.add("out", "sink"))
    site.worker()
    job = site.cluster.submit(network)
    job.wait(200)
    saved = job.read("out", np.float64).item()
    verdict(saved != 2.5 and f"it gives {saved}", "the stage has the script's table")
