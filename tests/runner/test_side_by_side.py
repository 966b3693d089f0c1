import math
import os
import time

import side_by_side
from side_by_side import Plan, as_they_end


class Item:
    def __init__(self):
        self.stash = {}


def test_a_program_starts_only_when_its_cores_are_free(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    monkeypatch.setattr(side_by_side, "SECONDS_BETWEEN_STARTS", 0)
    running, seen = [], []

    def plan(cores):
        def run():
            running.append(cores)
            seen.append(running.copy())
            time.sleep(0.1)
            running.remove(cores)

        return Plan(run, cores)

    plans = {Item(): plan(cores) for cores in [8, math.inf, 8, 30, 2, math.inf]}
    assert set(as_they_end(plans)) == set(plans)
    assert all(len(together) == 1 or sum(together) <= 32 for together in seen), seen
