"""A night has started, and none of its three antennas ever sends. Right: one `stall` event says what its sinks wait for."""

import time

from _live import *

ROUTES = {0: [0, 1, 2], 1: [1, 2, 0], 2: [2, 0, 1]}

with Cluster(3) as c:
    c.map(ROUTES)
    c.submit("night", ROUTES, int(time.time()))

    def stalls():
        return [
            event
            for event in c.events("night", "stall")
            if event["chain"][:1] and event["chain"][0][:4] == "out_"
        ]

    comes_true(stalls, 30)
    time.sleep(3)
    print(*c.events("night"), sep="\n")
    count = len(stalls())
verdict(count != 1 and f"its sinks have {count} stall events", "one event tells of it")
