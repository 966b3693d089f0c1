"""N13. A Python stage subtracts a baseline, which it renews after every 100 tokens. By mistake it keeps that in an array on `self`.
Its worker is killed after a checkpoint.

With a list in the array's place (--list), the job fails. Right: the job fails too, or its output is that of a run with no kill.
Control: there is no kill.
"""

import sys

import kahn
import numpy as np

from connectors._connectors import Site, is_control, trimmed, until, verdict


class Flatten(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    excess = kahn.Out(np.float64, 1)

    def __init__(self, is_list):
        self.baseline = [0.0] if is_list else np.zeros(1)

    def start(self, state):
        state.seen = 0

    def fire(self, state, values):
        self.excess.write(float(values[0] - self.baseline[0]))
        state.seen += 1
        if state.seen % 100 == 0:
            self.baseline[0] = float(values[0])


with Site() as site:
    worker, values = site.worker(), np.full(100, 70, np.uint64)
    try:
        network = kahn.Network("flat")
        stage = Flatten("--list" in sys.argv)
        network.chain(network.add("input", "live"), network.add("flatten", stage), network.add("out", "sink"))
        job = site.cluster.submit(network)
        with job.feed("input") as feeder:
            feeder.write(values)
            until(
                lambda: trimmed(job, "input") == values.nbytes or site.status("flat")["state"] == "failed",
                60,
                "a checkpoint",
            )
            if not is_control():
                worker.kill()
                site.worker()
            feeder.write(values)
        job.wait(60)
    except kahn.KahnError as error:
        verdict(False, f"the job is stopped: {error}")
    saved = job.read("out", np.float64).tolist()
    verdict(
        saved != [70] * 100 + [0] * 100
        and f"the job finished, and its last 100 values are {set(saved[100:])}, not 0",
        "the output is right",
    )
