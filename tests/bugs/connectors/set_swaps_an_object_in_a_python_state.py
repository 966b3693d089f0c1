"""A Python stage builds a `Filter` from a setting in `open`. It delays each token by four firings, and keeps with it, in its state, the
filter that was in force when it came. `kahn set` changes the setting.

A change only runs `open` again, so the tokens from before its position must get the old filter. In the control, the state keeps the
filter's gain, and not the filter.
"""

import kahn
import numpy as np
from _connectors import Site, is_control, until, verdict

DELAY, KEEPS_GAIN = 4, is_control()


class Filter:
    def __init__(self, gain):
        self.gain = gain


class Delay(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)
    gain = kahn.Setting(2)

    def start(self, state):
        state.waiting = []

    def open(self):
        self.filter = Filter(self.gain)

    def fire(self, state, values):
        state.waiting.append((int(values[0]), self.filter.gain if KEEPS_GAIN else self.filter))
        if len(state.waiting) > DELAY:
            value, kept = state.waiting.pop(0)
            self.out.write(value * (kept if KEEPS_GAIN else kept.gain))


with Site() as site:
    network = kahn.Network("delayed")
    network.chain(network.add("input", "live"), network.add("delay", Delay()), network.add("out", "sink"))
    site.worker()
    job = site.cluster.submit(network)
    with job.feed("input") as feeder:
        feeder.write(np.ones(10, np.uint64))
        until(lambda: site.saved("delayed") == 8 * (10 - DELAY), 30, "the first output")
        job.set("delay", gain=5)
        feeder.write(np.ones(10, np.uint64))
    (change,) = job.wait(60).json["changes"]
    saved, right = (
        job.read("out", np.uint64).tolist(),
        [2 if at < change["at"] else 5 for at in range(20 - DELAY)],
    )
    verdict(
        saved != right
        and f"the change is at {change['at']}, so the job should save {right}, and it saved {saved}",
        "the state kept its filters",
    )
