"""All lose power. The antennas come back with their clocks a day ahead, and one holder comes back 14 s after the others.
Then the clocks are set right. Right: a later night has its samples, as when the holder is on time or the clocks were right."""

import time
from concurrent.futures import ThreadPoolExecutor

from _clocks import MistimedAntennas
from _leads_live import *


def trial(case):
    late, ahead = case
    with Cluster(4) as c:
        routes, start = c.map({0: [0, 1, 2], 1: [0, 1, 3]}), int(time.time()) + 4
        antennas = MistimedAntennas(c, routes, lambda station, second: 0)
        c.submit("night", [0], start)
        assert comes_true(lambda: c.saved_seconds("night") >= 2, 30)
        c.kill(*range(4))
        antennas.error = lambda station, second: ahead
        c.start(0, 1, 3)
        time.sleep(late)
        c.start(2)
        time.sleep(22 - late)
        antennas.error = lambda station, second: 0
        later = int(time.time()) + 7
        c.submit("later", [0], later, 5)
        c.reaches("later", "finished failed", 30)
        state, (saved, zeros, wrong) = c.status("later")["state"], c.judge("later", 0, later)
        right = saved - len(zeros) - len(wrong)
        text = f"a holder {late} s late, clocks {ahead} s ahead: the later night is {state} with {right} of 500 frames"
        print(text + "\n", end="")
        return text if right < 500 else None


with ThreadPoolExecutor(3) as pool:
    *controls, outcome = pool.map(trial, [(0, 86400), (14, 0), (14, 86400)])
assert not any(controls), f"a control failed: {controls}"
verdict(outcome, "the later night has every frame")
