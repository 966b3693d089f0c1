"""`kahn map --array FILE --lateness S` is run a few times in a night in which every frame reaches all three listeners.
Right: the night has no gap (or the change is refused)."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(values):
    with Cluster(3, etcd=True) as c:
        c.antennas(c.map({0: None}))
        start = int(time.time()) + 2
        c.submit("night", [0], start, 25)
        until(start + 2)
        for value in values:
            c.kahn("map", "--array", c.array_file({0: None}), "--lateness", value, check=False)
            time.sleep(random.random())
        assert c.reaches("night", "finished", 60)
        _, zeros, wrong = c.judge("night", 0, start)
        print(f"lateness set to {values}: zeros at {spans(zeros)}")
        return zeros + wrong


with ThreadPoolExecutor() as pool:
    control, lost = pool.map(trial, [[0.3] * 7, [0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1]])
assert not control, "the control failed"
verdict(
    lost and f"{len(lost)} frames that all three listeners heard became gaps, at {spans(lost)}",
    "no frame was lost",
)
