"""A lone antenna's clock is 3 s ahead, and one of its listeners is paused for 11 s.

Some of the frames in its socket are then read just as late as they were early. Right: they are still a gap.
"""

import signal
import time

from _clocks import MistimedAntennas
from _leads_live import Cluster, spans, until, verdict

with Cluster(4) as cluster:
    routes, start = cluster.map({0: [0, 1, 2], 1: [3]}), int(time.time()) + 6
    MistimedAntennas(cluster, routes, lambda station, second: 3 * (station == 0))
    cluster.submit("night", routes, start, 16)
    until(start + 1)
    cluster.signal(signal.SIGSTOP, 0)
    time.sleep(11)
    cluster.signal(signal.SIGCONT, 0)
    assert cluster.reaches("night", "finished", 60)
    wrong = cluster.judge("night", 0, start)[2]
    verdict(
        wrong and f"samples that are 3 s out of place are saved at {spans(wrong)}", "the antenna is a gap"
    )
