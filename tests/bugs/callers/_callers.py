"""A Python stage between live numbers and a sink of floats."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, trimmed, until, verdict

__all__ = ["Site", "is_control", "saved_by", "until", "verdict"]


def saved_by(stage, before, after=(), kill=False):
    """What the stage gives for these numbers. Its worker may be killed once a checkpoint holds the first ones."""
    with Site() as site:
        network = kahn.Network("job")
        network.chain(network.add("input", "live"), network.add("stage", stage), network.add("out", "sink"))
        worker = site.worker()
        job = site.cluster.submit(network)
        with job.feed("input") as feeder:
            held = feeder.write(np.array(before, np.uint64))
            if len(after):
                until(
                    lambda: trimmed(job, "input") == held or job.status().state == "failed",
                    120,
                    "a checkpoint",
                    0.5,
                )
            if kill:
                worker.kill()
                site.worker()
            feeder.write(np.array(after, np.uint64))
        try:
            job.wait(120)
        except kahn.JobStopped as stop:
            return f"a failed job ({stop})"
        return job.read("out", np.float64).tolist()
