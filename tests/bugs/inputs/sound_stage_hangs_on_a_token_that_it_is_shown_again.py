"""A sound Python stage keeps a running mean over numbered packets, and lets it fade once for each packet that is missing. Numbers wrap at 2^32.
It has an array as scratch space. Its input has no gaps, and every number comes once.

Right: the job saves every mean. With --control, the stage keeps no scratch array."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, comes_true, is_control, trimmed, verdict

PACKETS, HAS_SCRATCH = 200, not is_control()


class Mean(kahn.Stage):
    packet = kahn.In(np.uint32, 2)
    mean = kahn.Out(np.float64, 1)

    def start(self, state):
        state.next, state.mean = 0, 0.0

    def open(self):
        self.scratch = np.zeros(1) if HAS_SCRATCH else None

    def fire(self, state, packet):
        for _ in range((int(packet[0]) - state.next) % 2**32):
            state.mean *= 0.9
        state.next = (int(packet[0]) + 1) % 2**32
        state.mean = 0.9 * state.mean + float(np.multiply(packet[1:], 0.1, out=self.scratch)[0])
        self.mean.write(state.mean)


with Site() as site:
    network = kahn.Network("means")
    network.chain(network.add("input", "live"), network.add("mean", Mean()), network.add("out", "sink"))
    site.worker()
    job, packets = site.cluster.submit(network), np.arange(PACKETS, dtype=np.uint32).repeat(2)
    with job.feed("input") as feeder:
        feeder.write(packets[:PACKETS])
        comes_true(lambda: trimmed(job, "input") == packets[:PACKETS].nbytes, 20)
        feeder.write(packets[PACKETS:])
    comes_true(lambda: site.status("means")["state"] == "finished", 10)
    status, saved = site.status("means"), site.saved("means") // 8
    verdict(
        saved < PACKETS
        and f"the job is {status['state']} with {saved} of {PACKETS} means: {status.get('cause')}",
        "every mean is saved",
    )
