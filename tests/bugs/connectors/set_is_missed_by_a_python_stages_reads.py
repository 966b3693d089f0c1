"""A Python stage averages `window` tokens at a time: `reads` lists that many, and `fire` divides by it. `kahn set` changes `window`.

Every token is 100, so every average must be 100, wherever the change falls. The control has the new value from the start.
"""

import kahn
import numpy as np
from _connectors import Site, is_control, until, verdict


class Average(kahn.Stage):
    values = kahn.In(np.uint64, 1, tokens=8)
    average = kahn.Out(np.float64, 1)
    window = kahn.Setting(8, low=1, high=8)

    def __init__(self, window):
        self.window = window

    def reads(self, state):
        return [self.values] * self.window

    def fire(self, state, values):
        self.average.write(float(np.sum(values)) / self.window)


with Site() as site:
    network = kahn.Network("averages")
    stage = Average(2 if is_control() else 8)
    network.chain(network.add("input", "live"), network.add("average", stage), network.add("out", "sink"))
    site.worker()
    job = site.cluster.submit(network)
    with job.feed("input") as feeder:
        feeder.write(np.full(32, 100, np.uint64))
        until(lambda: site.saved("averages") >= 32, 30, "the first averages")
        job.set("average", window=2)
        feeder.write(np.full(32, 100, np.uint64))
    job.wait(60)
    averages = job.read("out", np.float64).tolist()
    print(job.status().json["changes"], averages)
    verdict(
        set(averages) != {100.0} and f"the averages of tokens that are all 100 are {averages}",
        "every average is 100",
    )
