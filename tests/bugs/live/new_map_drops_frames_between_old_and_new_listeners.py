"""An antenna sends every packet to six workers, and `map` moves it from three of them to the other three in mid-night. The old
listeners can stop before the new ones begin, so frames that all six received become a gap, with no fault. Right: no gap.
In the control one listener stays."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import Cluster, spans, until, verdict

MOVES = 24


def lost(sides):
    with Cluster(6) as cluster:
        cluster.map({0: sides[0]})
        cluster.antennas({0: cluster.ports})
        start = int(time.time()) + 3
        cluster.submit("night", [0], start)
        until(start + 1)
        for move in range(1, MOVES + 1):
            cluster.map({0: sides[move % 2]})
            time.sleep(0.5)
        cluster.kahn("stop", "night")
        count, zeros, wrong = cluster.judge("night", 0, start)
        print(f"{sides}: {count} frames, with zeros at {spans(zeros)}")
        return len(zeros) + len(wrong)


with ThreadPoolExecutor() as pool:
    control, count = pool.map(lost, [([0, 1, 2], [3, 4, 2]), ([0, 1, 2], [3, 4, 5])])
if control:
    print("the control failed")
    sys.exit(2)
verdict(count and f"{count} frames that all the workers received are gaps", "no move made a gap")
