"""A stage's state comes to list 150 of its file's antennas, well within the default `state_bytes` on df82f81. Each is now saved with its place and
its sum, so the job fails. And one whose first state lists 500 gets another default, so its job of df82f81 is "a different network".

Right: both finish. Control: the state lists the antennas' numbers. $OLD is the binary of df82f81, and $OLD_PYTHON the folder that has its package."""

import os

from _clients import KAHN, Site, conclude, until
from _stages import chain, control, run

STAGE = """
import kahn
import numpy as np


class Antenna:
    def __init__(self, number):
        self.number = number


ANTENNAS = [Antenna(number) for number in range(500)]


class Flag(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.listed = FIRST

    def fire(self, state, values):
        state.listed = LATER
        self.result.write(len(state.listed))
"""


def grows(name, listed):
    with Site() as site:
        return run(site, name, STAGE.replace("FIRST", "[]").replace("LATER", listed))[0] == 0


def resumes(listed):
    with Site(os.environ["OLD"]) as site:
        new, site.env = site.env, site.env | {"PYTHONPATH": os.environ["OLD_PYTHON"]}
        file = chain(
            site, "job", STAGE.replace("FIRST", listed).replace("LATER", listed), tokens=300, rate=100
        )
        (worker,) = site.workers(1)
        site.must("submit", file)
        until(lambda: site.saved("job"))
        site.must("cancel", "job")
        worker.terminate()
        worker.wait()
        site.binary, site.env = KAHN, new | {"KAHN": KAHN}
        site.must("init")
        site.worker()
        done = site.kahn("submit", file)
        print(f"{listed}: submit exits {done.returncode}", done.stderr.decode())
        return done.returncode == 0 and site.kahn("wait", "job").returncode == 0


control(grows("control", "list(range(150))") and resumes("list(range(500))"))
cases = {
    "a state that fitted fails": grows("objects", "ANTENNAS[:150]"),
    "no resuming": resumes("ANTENNAS[:]"),
}
conclude("; ".join(name for name, holds in cases.items() if not holds), "both finish")
