"""A Python stage builds a table of 300 MiB in `open`, and declares it. Its state holds a sentinel. `kahn set` changes its gain.

Right: the job finishes on the worker that it has fitted so far. With --control the state holds `None` instead."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, comes_true, is_control, until, verdict

IDLE = object()


class Scale(kahn.Stage):
    values, out, gain = kahn.In(np.uint64, 1), kahn.Out(np.uint64, 1), kahn.Setting(1)
    table_bytes = 320 << 20

    def __init__(self, has_sentinel):
        self.has_sentinel = has_sentinel

    def open(self):
        self.table = np.full((300 << 20) // 8, self.gain, np.uint64)

    def start(self, state):
        state.mode = IDLE if self.has_sentinel else None

    def fire(self, state, values):
        self.out.write(values * self.table[0])


with Site() as site:
    network = kahn.Network("scaled")
    source, scale = network.add("input", "live", size=8), network.add("scale", Scale(not is_control()))
    network.chain(source, scale, network.add("out", "sink"))
    site.worker(memory="640MiB")
    job = site.cluster.submit(network)
    with job.feed("input") as feeder:
        feeder.write(np.ones(3, np.uint64))
        until(lambda: site.saved("scaled") == 24, 60, "the first output")
        job.set("scale", gain=2)
        feeder.write(np.ones(3, np.uint64))
    comes_true(lambda: job.status().state in ("failed", "finished"), 60)
    status, out = job.status(), job.read("out", "<u8").tolist()
    told = f"the job is {status.state} with {out}: {(status.cause or 'no cause').splitlines()[0]}"
    verdict((status.state != "finished" or out[-1] != 2) and told, told)
