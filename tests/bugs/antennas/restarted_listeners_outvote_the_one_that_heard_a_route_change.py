"""Two of an antenna's three listeners are down for 6 s. Meanwhile its route gets 80 ms slower, and drops no packet.

The third listener hears every frame, with no break, all night. So every frame must be saved, also once the two are back.
Control: the route does not change.
"""

import functools
import operator

from _nights import *

SECONDS = 20

with Cluster(5) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    start = int(time.time()) + 5
    slower = 0 if IS_CONTROL else 0.08
    antennas = cluster.send(
        routes, start, lambda station, second, to: slower * (station == 0 and second >= 5)
    )
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + 3)
    cluster.kill(0, 1)
    sleep_until(start + 9)
    cluster.start(0, 1)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.1, "the sender was late")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        lost and f"frames that one listener heard with no break are zeros: {spans(lost)}",
        "every frame is saved",
    )
