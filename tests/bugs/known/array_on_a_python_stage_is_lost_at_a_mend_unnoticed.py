"""A Python stage subtracts a baseline, which it renews after every 100 tokens. By mistake it keeps that in an array on `self`.
Just after a renewal, and before another token has come, the job is mended with another label for that stage.

Right: the job fails, or its output is that of a run with no mend. With --control the baseline is in the state."""

import kahn
import numpy as np

from connectors._connectors import Site, is_control, trimmed, until, verdict


class Flatten(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    excess = kahn.Out(np.float64, 1)

    def __init__(self, label):
        self.label, self.is_sound, self.baseline = label, is_control(), np.zeros(1)

    def start(self, state):
        state.seen, state.baseline = 0, np.zeros(1)

    def fire(self, state, values):
        baseline = state.baseline if self.is_sound else self.baseline
        self.excess.write(float(values[0] - baseline[0]))
        state.seen += 1
        if state.seen % 100 == 0:
            baseline[0] = float(values[0])


def labelled(label):
    network = kahn.Network("flat")
    network.chain(
        network.add("input", "live"), network.add("flatten", Flatten(label)), network.add("out", "sink")
    )
    return network


with Site() as site:
    site.worker()
    values, job = np.full(100, 70, np.uint64), site.cluster.submit(labelled("first"))
    with job.feed("input", keep_open=True) as feeder:
        feeder.write(values)
    until(
        lambda: trimmed(job, "input") == values.nbytes or site.status("flat")["state"] == "failed",
        90,
        "a checkpoint",
    )
    try:
        site.cluster.mend(labelled("second"))
        with job.feed("input", offset=values.nbytes) as feeder:
            feeder.write(values)
        job.wait(90)
    except kahn.KahnError as error:
        assert "`self.baseline`" in str(error), error
        verdict(False, f"the job is stopped: {error}")
    saved = job.read("out", np.float64).tolist()
    verdict(
        saved != [70] * 100 + [0] * 100
        and f"the job finished, and its last 100 values are {set(saved[100:])}, not 0",
        "the output is right",
    )
