"""A night of five antennas is cancelled, and its samples fill the disks: first a small one, and much later the other two.
An `--expendable` side job reads one antenna meanwhile. The workers then get larger disks, and the night is resumed.

The night must get as much of that antenna as of the others: all that the two larger disks had room for.
Control: there is no side job.
"""

import functools
import operator

from _nights import *

SECONDS = 36

with Cluster(3) as cluster:
    cluster.flags = [["--disk-size", size] for size in ("10MiB", "20MiB", "20MiB")]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(5)})
    start = int(time.time()) + 4
    antennas = cluster.send(routes, start)
    cluster.submit("night", routes, start, SECONDS)
    if not IS_CONTROL:
        cluster.submit("side", [0], start, 60, "--expendable")
    sleep_until(start + 1)
    cluster.kahn("cancel", "night")

    sleep_until(start + SECONDS + 2)
    for worker in range(3):
        cluster.kill(worker)
        cluster.flags[worker] = ["--disk-size", "200MiB"]
        cluster.start(worker)
        time.sleep(2)
    cluster.submit("night", routes, start, SECONDS)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = {
        station: set(functools.reduce(operator.iadd, cluster.judge("night", station, start), []))
        for station in routes
    }
    more = sorted(lost.pop(0) - set.union(*lost.values()))
    verdict(
        len(more) > FPS and f"the night lost {spans(more)} of the side job's antenna, and of no other",
        "the side job cost the night nothing",
    )
