"""One of five clocks steps by 0.2 s, and its three listeners doubt it. All then lose power, and two come back with empty disks.

docs/promises.md: "An antenna whose clock steps by over 30 ms gives a gap until it is right again". Right: no frame is saved at a
wrong time. With --control only one comes back empty."""

from antennas._nights import *

with Cluster(4) as cluster:
    cluster.start_all()
    routes, origin = cluster.map({station: [0, 1, 2] for station in range(5)}), int(time.time()) + 4
    cluster.send(routes, origin, error=lambda station, second: 0.2 * (station == 0 and second >= 2))
    cluster.submit("before", routes, origin, 4)
    require(cluster.finishes("before", 30), "the first night did not finish")
    require(not cluster.judge("before", 0, origin)[1], "the step was not seen")

    cluster.kill(0, 1, 2, 3)
    cluster.wipe(*([2] if IS_CONTROL else [1, 2]))
    cluster.start_all()
    start = int(time.time()) + 3
    cluster.submit("night", routes, start, 3)
    require(cluster.finishes("night", 40), "the night did not finish")
    _, wrong = cluster.judge("night", 0, start)
    verdict(
        wrong and f"frames are saved at a wrong time: {spans(wrong)}", "no frame is saved at a wrong time"
    )
