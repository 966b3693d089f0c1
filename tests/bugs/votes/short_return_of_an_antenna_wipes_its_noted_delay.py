"""One of five antennas is off for 11 s, sends for 0.5 s, and is off again. All workers then restart with their disks, and the
antenna comes back with a clock that is 0.2 s behind.

docs/promises.md: "An antenna whose clock steps by over 30 ms gives a gap until it is right again". Right: no frame is saved at a
wrong time. With --control the antenna does not send for that half second."""

from antennas._nights import *

STATION, BACK = 4, 14
BRIEFLY = 0 if IS_CONTROL else 0.5

with Cluster(3) as cluster:
    cluster.start_all()
    routes, origin = cluster.map({station: [0, 1, 2] for station in range(5)}), int(time.time()) + 2

    def delay(station, second, to):
        return 0 if station != STATION or second < 3 or BACK <= second < BACK + BRIEFLY else None

    antennas = cluster.send(routes, origin, delay)
    cluster.submit("before", routes, origin, 2)
    require(cluster.finishes("before", 30), "the first night did not finish")
    sleep_until(origin + BACK + 3)
    cluster.kill(0, 1, 2)
    cluster.start_all()

    antennas.error = lambda station, second: -0.2 * (station == STATION)
    antennas.delay = lambda station, second, to: 0
    start = int(time.time()) + 3
    cluster.submit("night", routes, start, 3)
    require(cluster.finishes("night", 40), "the night did not finish")
    _, wrong = cluster.judge("night", STATION, start)
    verdict(
        wrong and f"frames are saved at a wrong time: {spans(wrong)}", "no frame is saved at a wrong time"
    )
