"""A cancelled job keeps its samples until the disks of all three listeners are full. Three spares have room. No job runs.

Right: the holders settle, since no change of them cures anything. With --control there are two spares.
"""

from _listeners import *

STATIONS, WATCH = 12, 60
SPARES = 2 if IS_CONTROL else 3

cluster = Cluster(3 + SPARES)
cluster.flags[:3] = [["--disk-size", "8MiB"]] * 3


def logged(words):
    return [cluster.log(f"worker{n}").count(words) for n in range(3 + SPARES)]


with cluster:
    listeners = {station: [(station + rank) % 3 for rank in range(3)] for station in range(STATIONS)}
    cluster.antennas(cluster.map(listeners, "--lateness", 1, "--spares", SPARES))
    cluster.submit("kept", listeners, int(time.time()) + 2)
    require(comes_true(lambda: cluster.saved_seconds("kept") > 0, 30), "the job saves nothing")
    cluster.kahn("cancel", "kept")
    require(comes_true(lambda: all(logged("disk is full")[:3]), 40), "the disks do not fill")
    time.sleep(10)
    before = sum(logged("is held by"))
    is_restless = comes_true(lambda: sum(logged("is held by")) - before > 6 * STATIONS, WATCH, 1)
    changes = sum(logged("is held by")) - before
    verdict(
        is_restless and f"{STATIONS} antennas changed their holders {changes} times within {WATCH} s",
        f"the holders changed {changes} times",
    )
