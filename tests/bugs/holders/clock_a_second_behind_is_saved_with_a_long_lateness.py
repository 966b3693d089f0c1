"""The map has `--lateness 2`, and one of four antennas steps its clock back by a second, for good.

Its later samples are saved a second early as good data, with no gap and no event. Control: the default lateness.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _clocks import MistimedAntennas
from _leads_live import Cluster, spans, verdict

STEP_AT, SECONDS = 4, 14


def trial(lateness):
    with Cluster(3) as cluster:
        routes = cluster.map({station: [0, 1, 2] for station in range(4)}, "--lateness", lateness)
        start = int(time.time()) + 4
        MistimedAntennas(
            cluster, routes, lambda station, second: -(station == 3 and second >= start + STEP_AT)
        )
        cluster.submit("night", range(4), start, SECONDS)
        assert cluster.reaches("night", "finished", 60)
        time.sleep(4)
        _, zeros, wrong = cluster.judge("night", 3, start)
        events = len(cluster.events("night", "gap"))
        print(f"lateness {lateness}: zeros {spans(zeros)}, mistimed {spans(wrong)}, {events} gap events")
        return wrong


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [0.3, 2])
if control:
    print("the control failed")
    sys.exit(2)
verdict(wrong and f"samples of another time are saved at {spans(wrong)}", "the mistimed frames are gaps")
