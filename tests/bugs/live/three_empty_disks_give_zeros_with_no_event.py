"""A job is behind, with 10 s of samples released. All three holders come back with empty disks.
Right: the job waits and names the lost second, as documented; or at least every zero that it saves is in a `gap` event."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(wiped):
    with Cluster(3) as c:
        c.antennas(c.map({0: None}))
        start = int(time.time()) + 3
        c.submit("night", [0], start, 10)
        c.kahn("cancel", "night")
        assert comes_true(lambda: c.status("night")["live_sources"]["antenna_0"]["ended"], 40)
        time.sleep(5)
        c.kill(0, 1, 2)
        c.wipe(*wiped)
        c.start(0, 1, 2)
        c.await_workers(3)
        c.submit("night", [0], start, 10)
        c.reaches("night", "finished failed", 30)
        time.sleep(10)
        status, (frames, zeros, wrong) = c.status("night"), c.judge("night", 0, start)
        untold = set(zeros + wrong) - set(c.reported("night", 0))
        text = (
            f"the job is {status['state']}, with {len(zeros)} of {frames} frames zeros, {len(untold)} of them in no gap event; "
            f"gap_bytes is {status['live_sources']['antenna_0']['gap_bytes']}, and there are {len(c.events('night', 'gap'))} gap events"
        )
        print(f"{len(wiped)} empty disks: {text}")
        return text if untold else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [(0, 1), (0, 1, 2)])
assert not control, f"the control failed: {control}"
verdict(wrong, "no lost sample was passed off as data")
