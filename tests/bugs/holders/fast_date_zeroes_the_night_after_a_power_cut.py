"""The workers' date is an hour ahead of the antennas' right time. All lose power. One holder is back 12 s after the
others, and the antennas after that. Right: a wrong date makes no gap, so every frame from their return on is saved."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(case):
    late, fast = case
    with Cluster(4) as c:
        routes, antennas = c.map({0: [0, 1, 2], 1: [0, 1, 2]}), c.antennas({})
        antennas.ahead, antennas.routes = {0: -fast, 1: -fast}, routes
        start = int(time.time()) + 5 - fast
        c.submit("night", [0], start, 45)
        assert comes_true(lambda: c.saved_seconds("night") >= 2, 30)
        antennas.routes = {}
        time.sleep(1)
        c.kill(*range(4))
        c.start(0, 1, 3)
        time.sleep(late)
        c.start(2)
        time.sleep(18 - late)
        antennas.routes, back = routes, int(time.time()) + 2 - fast - start
        assert back < 40, "the set-up was too slow"
        c.reaches("night", "finished failed", 45)
        state, (saved, zeros, wrong) = c.status("night")["state"], c.judge("night", 0, start)
        lost = sorted(frame for frame in [*zeros, *wrong, *range(saved, 45 * FPS)] if frame >= back * FPS)
        text = f"the date {fast} s ahead, a holder {late} s late: {state}, and of the frames from {back} s on {spans(lost)} are lost"
        print(text + "\n", end="")
        return text if lost else None


with ThreadPoolExecutor(3) as pool:
    *controls, outcome = pool.map(trial, [(0, 3600), (12, 0), (12, 3600)])
assert not any(controls), f"a control failed: {controls}"
verdict(outcome, "every frame from the antennas' return on was saved")
