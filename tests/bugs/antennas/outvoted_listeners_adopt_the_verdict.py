"""An antenna's clock steps 0.2 s ahead. Two of its three listeners then restart with empty disks, and the third outvotes them, since
it saw the step. Five seconds later that one restarts too, which leaves nobody who did.

Right: no frame is saved at a wrong time, and the antenna is heard again once its clock is right. Control: the third stays up.
"""

from _nights import *

SECONDS = 20

with Cluster(3) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    start = int(time.time()) + 4
    antennas = cluster.send(
        routes, start, error=lambda station, second: 0.2 * (station == 0 and 2 <= second < 17)
    )
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + 4)
    cluster.kill(1, 2)
    cluster.wipe(1, 2)
    cluster.start(1, 2)
    require(
        comes_true(lambda: all(cluster.log(n).count("has this worker listen") > 1 for n in (1, 2)), 3),
        "no restart",
    )
    time.sleep(5)
    if not IS_CONTROL:
        cluster.kill(0)
        cluster.start(0)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    zeros, wrong = cluster.judge("night", 0, start)
    verdict(
        (wrong or zeros[-1] > 18 * FPS)
        and f"frames are saved 0.2 s from their time at {spans(wrong)}; zeros: {spans(zeros)}",
        "the antenna is a gap for just as long as its clock is wrong",
    )
