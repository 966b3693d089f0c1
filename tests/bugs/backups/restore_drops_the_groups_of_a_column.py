"""A Python stage keeps a column of an astropy table in its state, grouped by station. It adds each token to a row, and writes each
station's total at the end. Its worker is killed on the way.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: there are two totals. With --control nothing is killed."""

import sys
from pathlib import Path

import kahn
import numpy as np
from astropy.table import Table

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, trimmed, until, verdict

RIGHT = [4.0, 4.0]


class Stations(kahn.Stage):
    antenna = kahn.In(np.uint64, 1)
    totals = kahn.Out(np.float64, most=4)
    memory = 256 << 20

    def start(self, state):
        table = Table({"station": [0, 0, 1, 1], "hits": np.zeros(4)})
        state.hits = table["hits"].group_by(table["station"])

    def fire(self, state, antenna):
        state.hits[int(antenna[0])] += 1

    def finish(self, state):
        self.totals.write(np.array(state.hits.groups.aggregate(np.sum)))


with Site() as site:
    network = kahn.Network("stations")
    network.chain(network.add("input", "live"), network.add("sum", Stations()), network.add("out", "sink"))
    worker = site.worker()
    job = site.cluster.submit(network)
    with job.feed("input") as feeder:
        feeder.write(np.arange(4, dtype=np.uint64))
        until(lambda: trimmed(job, "input") == 32 or job.status().state == "failed", 120, "a checkpoint", 0.5)
        if not is_control():
            worker.kill()
            site.worker()
        feeder.write(np.arange(4, dtype=np.uint64))
    try:
        job.wait(120)
    except kahn.JobStopped as stop:
        verdict("", f"the job is refused: {stop}")
    totals = job.read("out", np.float64).tolist()
    verdict(
        totals != RIGHT and f"the job finished with the totals {totals}, and not {RIGHT}",
        "each station has its total",
    )
