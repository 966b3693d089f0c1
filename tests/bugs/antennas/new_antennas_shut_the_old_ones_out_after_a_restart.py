"""Two antennas are heard, and switched off. The workers restart, one by one, and the map gets three more antennas, whose
route is 0.1 s longer. Those are switched on, a second later the old ones, and then a night begins.

No clock or route has changed, and all delays are within the lateness, so every frame must be saved.
Control: the workers do not restart.
"""

import functools
import operator

from _nights import *

SECONDS, OLD, NEW = 8, (0, 1), (2, 3, 4)

with Cluster(3) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in OLD})
    antennas = cluster.send(routes, int(time.time()))
    time.sleep(4)
    antennas.stop()
    for worker in range(0 if IS_CONTROL else 3):
        cluster.kill(worker)
        cluster.start(worker)
        time.sleep(1)
    cluster.await_workers(3)

    routes = cluster.map({station: [0, 1, 2] for station in OLD + NEW})
    start = int(time.time()) + 6

    def delay(station, second, to):
        if station in NEW:
            return 0.1 if second >= -4 else None
        return 0 if second >= -3 else None

    antennas = cluster.send(routes, start, delay)
    cluster.submit("night", routes, start, SECONDS)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.1, "the sender was late")
    lost = {
        station: functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
        for station in routes
    }
    lost = {station: spans(frames) for station, frames in lost.items() if frames}
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        lost and f"antennas whose clocks and routes never changed are zeros: {lost}", "every frame is saved"
    )
