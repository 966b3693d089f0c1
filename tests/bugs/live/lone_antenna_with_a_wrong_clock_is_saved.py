"""Each of two antennas has three listeners of its own, and the clock of one is wrong. Right: that one is a gap, and the night
goes on. If both are off alike, the workers' date is what is wrong, and nothing is lost."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, Antennas, Cluster, verdict

SECONDS = 5


def trial(ahead):
    with Cluster(6) as cluster:
        routes, start = cluster.map({0: [0, 1, 2], 1: [3, 4, 5]}), int(time.time()) + 7
        cluster.senders.append(antennas := Antennas({}))
        antennas.ahead, antennas.routes = ahead, routes
        cluster.submit("night", [0, 1], start, SECONDS)
        assert cluster.reaches("night", "finished", 60), cluster.status("night")
        gaps = [len(cluster.judge("night", station, start)[1]) / FPS for station in (0, 1)]
    print(f"with clocks ahead by {ahead}, the gaps are {gaps} s")
    return gaps


with ThreadPoolExecutor(2) as pool:
    found = list(pool.map(trial, [{1: 1}, {1: -2}, {0: 1, 1: 1}]))
verdict(
    found != [[0, SECONDS], [0, SECONDS], [0, 0]] and f"the gaps are {found} s",
    "only a wrong clock makes a gap",
)
