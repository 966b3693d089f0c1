"""A stage shares a scratch array with a helper of its own class, and its state comes to note which helper it used last. The worker is killed once.
The restore overwrites the attributes of the stage's own helper with copies, so it no longer sees the scratch array. The output is wrong, with exit 0.

Right: the output is that of a run with no kill, as on df82f81. Control: no kill."""

import time

from _clients import Site, conclude, until
from _stages import chain, control, saved

STAGE = """
import kahn
import numpy as np


class Summer:
    def __init__(self, work):
        self.work = work

    def result(self):
        return self.work.sum()


class Sum(kahn.Stage):
    values = kahn.In(np.uint64)
    total = kahn.Out(np.uint64, shape=1)

    def open(self):
        self.work = np.zeros(4, np.uint64)
        self.summer = Summer(self.work)

    def start(self, state):
        state.last_used, state.total = None, 0

    def fire(self, state, values):
        self.work[:] = values[0]
        if values[0] >= 100:
            state.last_used = self.summer
        state.total += int(self.summer.result())

    def finish(self, state):
        self.total.write(state.total)
"""
RIGHT = 0, [4 * sum(range(1000))]


def outcome(kills):
    with Site() as site:
        (worker,) = site.workers(1)
        site.must("submit", chain(site, "job", STAGE, tokens=1000, rate=50 if kills else 1000))
        if kills:
            until(lambda: site.status("job")["state"] != "waiting")
            time.sleep(14)
            worker.kill()
            site.worker()
        found = site.kahn("wait", "job").returncode, saved(site, "job")
        print(f"kill: {kills}; exit code and total: {found}; right is {RIGHT}")
        return found


control(outcome(False) == RIGHT)
found = outcome(True)
conclude(found != RIGHT and f"after a kill, exit {found[0]} with the total {found[1]}", "the total is right")
