"""In mid-night one of four antennas' clocks steps back by 1 or 2 s, and stays there. Every listener hears all four.
Right: its frames become gaps, as they do when the listeners hear five antennas."""

import time
from concurrent.futures import ThreadPoolExecutor

from _clocks import MistimedAntennas
from _leads_live import *


def trial(case):
    antennas, step = case
    with Cluster(3) as c:
        routes, start = c.map({station: [0, 1, 2] for station in range(antennas)}), int(time.time()) + 5
        MistimedAntennas(c, routes, lambda station, second: step * (station == 0 and second >= start + 3))
        c.submit("night", [0, 1], start, 15)
        assert c.reaches("night", "finished", 60), c.status("night")
        _, zeros, wrong = c.judge("night", 0, start)
        text = f"{antennas} antennas, a step of {step} s: samples of another time at {spans(wrong)}, "
        text += f"zeros at {spans(zeros)}, {len(c.events('night', 'gap'))} gap events"
        print(text + "\n", end="")
        return text if wrong else None


with ThreadPoolExecutor(4) as pool:
    outcomes = list(pool.map(trial, [(4, 0), (5, -2), (4, -1), (4, -2)]))
assert not any(outcomes[:2]), f"a control failed: {outcomes}"
verdict(next(filter(None, outcomes), None), "no sample was saved at a wrong time")
