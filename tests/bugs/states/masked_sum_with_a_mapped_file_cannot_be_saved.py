"""A stage's `open` maps a file of gains, and masks the dead channels. Its state is a sum of the input times those
gains, which is a masked array in memory of its own.

docs/python-stages.md: "Masked arrays ... behave as before", and large tables belong in `open`.
Right: the job finishes with the right sums. With --control the file is read, and not mapped."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

TOKENS = 20


class Integrate(kahn.Stage):
    power = kahn.In(np.uint64, 1)
    total = kahn.Out(np.float64, 1)

    def __init__(self, file, mode):
        self.file, self.mode = file, mode

    def start(self, state):
        state.spectrum = 0.0

    def open(self):
        gains = np.load(self.file, mmap_mode=self.mode)
        self.gains = np.ma.array(gains, mask=gains == 0)

    def fire(self, state, power):
        state.spectrum = state.spectrum + self.gains * power[0]
        self.total.write(state.spectrum.sum())


with Site() as site:
    np.save(file := site.dir / "gains.npy", [1.0, 0.0, 2.0])
    network = kahn.Network("sums")
    network.chain(
        network.add("in", "count", start=1, tokens=TOKENS),
        network.add("stage", Integrate(str(file), None if is_control() else "r")),
        network.add("out", "sink"),
    )
    site.worker()
    job = site.cluster.submit(network)
    try:
        job.wait(200)
        is_right = (job.read("out", np.float64).ravel() == 3 * np.arange(1, TOKENS + 1).cumsum()).all()
        wrong = not is_right and "the sums are wrong"
    except kahn.JobStopped as error:
        wrong = " ".join(str(error).split())
    verdict(wrong, "the job finished with the right sums")
