"""One of two antennas is dead, and then one of its listeners hangs for good. The antenna may be back at that one alone, so the
night waits. The disks hold 45 s. Right: it goes on by itself before they are full, and loses nothing."""

import signal
import time

from _leads_live import Cluster, comes_true, verdict
from _nights import ScheduledAntennas, none

with Cluster(4, flags=["--disk-size", "6MiB"]) as cluster:
    routes, start = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}), int(time.time()) + 2
    ScheduledAntennas(
        cluster, routes, start, none, lambda station, second: None if station and second > 1 else 0, 0
    )
    cluster.submit("night", routes, start)
    assert comes_true(lambda: cluster.saved_seconds("night") > 3, 60)
    cluster.signal(signal.SIGSTOP, 2)
    goes_on = comes_true(lambda: cluster.saved_seconds("night") > 55, 85)
    assert not goes_on or cluster.judge("night", 0, start)[1:] == ([], [])
    verdict(
        not goes_on and f"the night stands still: {cluster.status('night')['cause']}", "the night goes on"
    )
