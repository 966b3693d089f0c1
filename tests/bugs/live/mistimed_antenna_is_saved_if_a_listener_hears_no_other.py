"""Four antennas, of which one has a clock that is 1 s ahead. One of its listeners hears no other antenna.
Right: its frames become gaps, as they do when all its listeners hear the others too."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(listeners):
    with Cluster(4) as c:
        routes = c.map({0: [0, 1, 2], 1: [0, 1, 2], 2: [0, 1, 2], 3: listeners})
        antennas = c.antennas({station: routes[station] for station in range(3)})
        time.sleep(2)
        antennas.ahead, antennas.routes = {3: 1}, routes
        start = int(time.time()) + 4
        c.submit("night", range(4), start, 10)
        assert c.reaches("night", "finished", 60)
        frames, zeros, _ = c.judge("night", 3, start)
        print(
            f"listeners {listeners}: {frames - len(zeros)} of {frames} mistimed frames were saved as samples"
        )
        return frames - len(zeros)


with ThreadPoolExecutor() as pool:
    control, saved = pool.map(trial, [[0, 1, 2], [0, 1, 3]])
assert not control, "the control failed"
verdict(
    saved and f"{saved} of 1000 frames that are a second off were saved as good samples",
    "the mistimed antenna became gaps",
)
