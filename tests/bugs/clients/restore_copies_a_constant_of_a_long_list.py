"""A stage's state refers to one of a global list of 1,200 antennas.
The worker is killed once. The restored state has a copy, which neither is nor equals the original, so the total is wrong with exit 0.

Right: the total is whole, or the job is refused. Control: the list has 1,000 antennas."""

import time

from _clients import Site, conclude, until
from _stages import chain, control, saved

STAGE = """
import kahn
import numpy as np


class Antenna:
    def __init__(self, number):
        self.number = number


ANTENNAS = [Antenna(number) for number in range(COUNT)]


class CountUses(kahn.Stage):
    values = kahn.In(np.uint64)
    total = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.reference, state.count = None, 0

    def fire(self, state, values):
        if values[0] == 100:
            state.reference = ANTENNAS[7]
        state.count += state.reference is ANTENNAS[7]

    def finish(self, state):
        self.total.write(state.count)
"""


def total(name, count):
    with Site() as site:
        code = STAGE.replace("COUNT", str(count))
        (worker,) = site.workers(1)
        if site.kahn("submit", chain(site, name, code, tokens=1000, rate=50)).returncode:
            return None
        until(lambda: site.status(name)["state"] != "waiting")
        time.sleep(14)
        worker.kill()
        site.worker()
        ended = site.kahn("wait", name).returncode
        print(f"{name}: exit {ended}, saved {saved(site, name)}; right is [900]")
        return None if ended else saved(site, name)


control(total("control", 1000) == [900])
found = total("long_list", 1200)
conclude(
    found not in (None, [900]) and f"it saved {found}, not [900], with exit 0",
    "the total is whole, or refused",
)
