"""A job is cancelled, and a night reads the same antennas. Two of their listeners have smaller disks than the third and the
two spares. The third misses one packet in 50, which the other two hear.

Right: the cancelled job's later samples give way, and the night has every frame. Control: that job is removed.
"""

from antennas._nights import *

SECONDS, STATIONS = 36, range(4)

with Cluster(5, "256MiB") as cluster:
    cluster.flags[1] = cluster.flags[2] = ["--disk-size", "10MiB"]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
    start, large = int(time.time()) + 3, cluster.ports[0]
    cluster.send(
        routes, start, lambda _, second, to: None if to == large and round(second * FPS) % 50 == 7 else 0
    )
    cluster.submit("old", STATIONS, start)
    cluster.submit("night", STATIONS, start, SECONDS)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")
    if IS_CONTROL:
        cluster.kahn("rm", "old")

    sleep_until(start + SECONDS)
    require(cluster.finishes("night", 40), "the night did not finish")
    zeros = [frame for station in STATIONS for frame in cluster.judge("night", station, start)[0]]
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(zeros and f"{len(zeros)} frames that two listeners heard are zeros", "the night has every frame")
