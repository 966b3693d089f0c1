"""A Python stage keeps the matrix of a SciPy `Rotation` in its state, and turns it further at each token. Nothing fails.

docs/python-stages.md: a state "must pickle", which this one does. Right: the job finishes. With --control the state keeps a copy of it."""

import kahn
import numpy as np
from _callers import Site, is_control, verdict
from scipy.spatial.transform import Rotation

COPIES = is_control()


class Pointing(kahn.Stage):
    step = kahn.In(np.uint64, 1)
    angle = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def start(self, state):
        state.matrix = np.eye(3)

    def fire(self, state, step):
        turned = Rotation.from_matrix(state.matrix) * Rotation.from_rotvec([0, 0, 0.1])
        state.matrix = turned.as_matrix().copy() if COPIES else turned.as_matrix()
        self.angle.write(float(turned.magnitude()))


with Site() as site:
    network = kahn.Network("job")
    network.chain(
        network.add("steps", "count", tokens=5), network.add("stage", Pointing()), network.add("out", "sink")
    )
    site.worker()
    job = site.cluster.submit(network)
    try:
        job.wait(120)
    except TimeoutError:
        verdict(f"a job of five tokens has not finished in 120 s: {job.status().json['stall']}", "")
    verdict(len(job.read("out", np.float64)) != 5 and "angles are missing", "the job has finished")
