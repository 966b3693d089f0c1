"""A Python stage reads one calibration from its first input, which stays open, and then scales the samples of its second. Its gain is `set`.

docs/changes.md: a change takes effect at "about its next firing", or `set` exits 2. Right: it is refused, or most of the 100 later samples
have the new gain. With --control the samples are the first input."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, until, verdict

EARLIER, LATER = 5, 100


class Scale(kahn.Stage):
    scaled = kahn.Out(np.uint64, 1)
    gain = kahn.Setting(1)

    def __init__(self, names):
        for name in names:
            setattr(self, name, kahn.In(np.uint64, 1))

    def start(self, state):
        state.offset = None

    def reads(self, state):
        return [self.calibration if state.offset is None else self.samples]

    def fire(self, state, first, second):
        value = int((second if first is None else first)[0])
        if state.offset is None:
            state.offset = value
        else:
            self.scaled.write(self.gain * (value - state.offset))


with Site() as site:
    network = kahn.Network("scale")
    names = sorted(["calibration", "samples"], reverse=is_control())
    network.connect(network.add("scale", Scale(names)), network.add("out", "sink"))
    for name in names:
        network.connect(network.add(name, "live"), f"scale.{name}")
    site.worker()
    job = site.cluster.submit(network)
    site.call("feed", "scale", "calibration", "--keep-open", input=bytes(8))
    with job.feed("samples") as feeder:
        feeder.write(np.ones(EARLIER, np.uint64))
        until(lambda: site.saved("scale") == 8 * EARLIER, 90, "the first samples are saved")
        done = site.call("set", "scale", "scale", "gain=2", check=False, text=True)
        feeder.write(np.ones(LATER, np.uint64))
    job.wait(90)
    changed = int((job.read("out", np.uint64) == 2).sum())
    verdict(
        done.returncode == 0
        and changed < LATER // 2
        and f"`set` exits 0 with {done.stdout.strip()!r}, and {changed} of {LATER} later samples have that gain",
        f"`set` exits {done.returncode}, and {changed} of {LATER} later samples have the new gain",
    )
