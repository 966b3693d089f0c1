"""With two listeners for each antenna, both of one antenna's die. Three workers are left, which hear all other antennas.

Right: the wait for that antenna ends by itself, before the others lose a frame. With --control only one of the two dies.
"""

from _listeners import *

LISTENERS, SECONDS = {0: [0, 1], 1: [2, 3], 2: [3, 4], 3: [4, 2]}, 42
OTHERS = [1, 2, 3]

with Cluster(5, ["--disk-size", "14MiB"]) as cluster:
    antennas = cluster.antennas(cluster.map(LISTENERS, "--lateness", 1))
    start = int(time.time()) + 2
    cluster.submit("night", LISTENERS, start, SECONDS)
    require(comes_true(lambda: cluster.saved_seconds("night") > 1, 30), "the night did not begin")

    cluster.kill(*([0] if IS_CONTROL else [0, 1]))
    until(start + SECONDS + 5)
    lost = {station: cluster.judge("night", station, start)[1] for station in OTHERS}
    for station, frames in lost.items():
        print(f"station {station}: zeros {spans(frames)}")
    print(
        f"station 0 is saved up to {cluster.saved_seconds('night')} s",
        *stall_causes(cluster, "night"),
        sep="\n",
    )
    require(antennas.worst_delay < 0.8, "the sender was late")
    count = sum(map(len, lost.values()))
    require(count or cluster.reaches("night", "finished", 20), "the night neither ended nor lost a frame")
    verdict(
        count and f"{count} frames that sound listeners heard are zeros", "the other antennas lost nothing"
    )
