"""Three of eight antennas come 0.15 s after the others, and have the same listeners. All are saved. Then the operator
states the true delay of one: `kahn map --route-delay 0=0.15`.

The statement is right, and nothing else changes, so every frame must still be saved. Control: nothing is stated.
"""

import functools
import operator

from _nights import *

SECONDS, REMOTE = 12, (0, 1, 2)

with Cluster(6) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] if station in REMOTE else [3, 4, 5] for station in range(8)})
    start = int(time.time()) + 5
    antennas = cluster.send(routes, start, lambda station, second, to: 0.15 * (station in REMOTE))
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + 3)
    if not IS_CONTROL:
        # A refusal is sound too.
        cluster.kahn("map", "--route-delay", "0=0.15", check=False)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.1, "the sender was late")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        lost and f"after its true delay was stated, the antenna is zeros: {spans(lost)}",
        "every frame is saved",
    )
