"""A Python stage keeps a grouped column of astropy's in its state, and hardens its mask, so that flagged rows stay flagged.

docs/python-stages.md lets a state hold tables and masks. Right: the job finishes with two totals. With --control the mask is soft."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy.table import Table

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

RIGHT = [4.0, 4.0]
IS_HARD = not is_control()


class Stations(kahn.Stage):
    antenna = kahn.In(np.uint64, 1)
    totals = kahn.Out(np.float64, most=4)
    memory = 256 << 20

    def start(self, state):
        table = Table({"station": [0, 0, 1, 1], "hits": np.zeros(4)}, masked=True)
        state.hits = table["hits"].group_by(table["station"])
        if IS_HARD:
            state.hits.harden_mask()

    def fire(self, state, antenna):
        state.hits[int(antenna[0])] += 1

    def finish(self, state):
        self.totals.write(np.array(state.hits.groups.aggregate(np.sum)))


with Site() as site:
    network = kahn.Network("stations")
    site.worker()
    try:
        network.chain(
            network.add("input", "live"), network.add("sum", Stations()), network.add("out", "sink")
        )
        job = site.cluster.submit(network)
    except kahn.StageError as refusal:
        verdict(f"the stage is refused: {refusal}", "")
    with job.feed("input") as feeder:
        feeder.write(np.arange(8, dtype=np.uint64) % 4)
    job.wait(120)
    totals = job.read("out", np.float64).tolist()
    verdict(totals != RIGHT and f"the job finished with {totals}", "each station has its total")
