"""Eleven antennas have two listeners. Three clocks step, and both listeners doubt them. Then one restarts with an empty disk.

Right: no frame is saved at a wrong time. Control: it restarts with its own disk.
With `--again SECOND` it restarts once more then, with the disk that it has begun.
"""

from _nights import *

SECONDS, STEPS = 10, {8: 0.2, 9: -0.2, 10: 1.0}


def error(station, second):
    return STEPS.get(station, 0) * (second >= 3)


def delay(station, second, to):
    is_lost = station == 8 and round(second * FPS) % 7 == 0 or station == 9 and second > 6.55
    return None if is_lost else 0


with Cluster(4) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1] for station in range(11)}, "--lateness", 1)
    start = int(time.time()) + 4
    antennas = cluster.send(routes, start, delay=delay, error=error)
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + 5)
    cluster.kill(1)
    if not IS_CONTROL:
        cluster.wipe(1)
    cluster.start(1)
    if "--again" in sys.argv:
        sleep_until(start + float(sys.argv[-1]))
        cluster.kill(1)
        cluster.start(1)

    require(cluster.finishes("night", 40), "the night did not finish")
    wrong = [frame for station in routes for frame in cluster.judge("night", station, start)[1]]
    require(not wrong or antennas.worst_delay < 0.15, "the sender was late")
    verdict(
        wrong and f"frames are saved at a wrong time: {spans(wrong)}", "no frame is saved at a wrong time"
    )
