"""A stage makes a helper of its own class in `__init__`, and `start` puts it in the state. The helper's total changes where the sum that tells a
constant does not look: in a `Fraction`, or in one column of a large array. A mend takes it for an unchanged constant, and puts the new code's
fresh one in its place. The total up to the seam is lost, with exit 0.

Right: the total is whole, as on df82f81, or the job is refused. Control: the total is an `int`."""

from _clients import Site, conclude, until
from _stages import chain, control, saved

STAGE = """
from fractions import Fraction

import kahn
import numpy as np


class Tally:
    def __init__(self):
        self.total = FIRST

    def add(self):
        PLACE += 1
        return int(PLACE)


class Count(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.uint64, shape=1)

    def __init__(self):
        self.tally, self.version = Tally(), VERSION

    def start(self, state):
        state.tally = self.tally

    def fire(self, state, values):
        self.result.write(state.tally.add())
"""
TOKENS = 600


def is_whole(name, first, place="self.total"):
    code = STAGE.replace("FIRST", first).replace("PLACE", place)
    with Site() as site:
        network = lambda version: chain(site, name, code.replace("VERSION", version), tokens=TOKENS, rate=100)
        site.workers(1)
        if site.kahn("submit", network("1")).returncode:
            return None
        until(lambda: site.saved(name) > 800 or site.status(name)["state"] == "failed")
        mend = site.kahn("submit", network("2"), "--mend")
        ended, totals = site.kahn("wait", name).returncode, saved(site, name)
        print(
            f"{name}: the mend exits {mend.returncode}, the job {ended}; last total {totals[-1:]} of {TOKENS}"
        )
        return None if ended else totals == list(range(1, TOKENS + 1))


control(is_whole("control", "0"))
cases = {"fraction": ["Fraction(0)"], "array": ["np.zeros((1 << 16, 2))", "self.total[5, 1]"]}
lost = [name for name, case in cases.items() if is_whole(name, *case) is False]
conclude(lost and f"a mend set the total back to 0, with exit 0: {lost}", "the totals are whole")
