"""A stage's state refers to one source of a global catalogue, a dict by name. A mend adds a source before it, and corrects its flux. Constants are
found by their number in the dict, so the state now tracks another source, with exit 0.

Right: it keeps its source, as on df82f81, or the job is refused. Control: the new source is added at the end."""

from _clients import Site, conclude, until
from _stages import chain, control, saved

STAGE = """
import dataclasses

import kahn
import numpy as np


@dataclasses.dataclass
class Source:
    number: int
    flux: float


CATALOGUE = {ENTRIES}


class Track(kahn.Stage):
    values = kahn.In(np.uint64)
    tracked = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.target = CATALOGUE["cygnus"]

    def fire(self, state, values):
        self.tracked.write(state.target.number)
"""
CYGNUS, CORRECTED, ADDED = (
    '"cygnus": Source(405, 8.1)',
    '"cygnus": Source(405, 8.4)',
    '"cassiopeia": Source(461, 9.0)',
)


def tracked(name, *entries):
    with Site() as site:
        network = lambda text: chain(site, name, STAGE.replace("ENTRIES", text), tokens=600, rate=100)
        site.workers(1)
        site.must("submit", network(CYGNUS))
        until(lambda: site.saved(name) > 800)
        mend = site.kahn("submit", network(", ".join(entries)), "--mend")
        ended, numbers = site.kahn("wait", name).returncode, set(saved(site, name))
        print(f"{name}: the mend exits {mend.returncode}, the job {ended}; it tracked {numbers}")
        return numbers


control(tracked("control", CORRECTED, ADDED) == {405})
numbers = tracked("inserted", ADDED, CORRECTED)
conclude(numbers != {405} and f"the state's source became another: {numbers}", "it kept its source")
