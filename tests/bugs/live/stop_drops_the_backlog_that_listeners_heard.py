"""The owner of an antenna, one of three workers, is down for the last 30 s of a night. The other two listeners write all of it.

`stop` says that the job ends where the antennas are once their holders answer. But when the owner is back, the job ends
near the point at which it was lost, with exit 0 and no event. Control: `stop` comes after the owner is back.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, KAHN, Cluster, comes_true, until, verdict

LOST_AT, END = 5, 35


def trial(stops_first):
    """The seconds that the antennas sent, and that the job lacks."""
    with Cluster(3) as cluster:
        antennas, start = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [0, 1, 2]})), int(time.time()) + 3
        cluster.submit("night", [0, 1], start)
        until(start + LOST_AT)
        cluster.kill(0)
        until(start + END)
        antennas.stop()
        time.sleep(1)
        if stops_first:
            stop = cluster.spawn([KAHN, "stop", "night"], "stop")
            time.sleep(3)
        cluster.start(0)
        if not stops_first:
            comes_true(lambda: cluster.saved_seconds("night") >= END - 0.5, 40)
            stop = cluster.spawn([KAHN, "stop", "night"], "stop")
        code = stop.wait(60)
        if not cluster.reaches("night", "finished", 30):
            cluster.kahn("stop", "night", "--fill-gaps")
        count, zeros, wrong = cluster.judge("night", 0, start)
        assert not wrong
        good = (count - len(zeros)) / FPS
        print(f"stop exited {code}: {cluster.log('stop')!r}; saved {good} s of {END}")
        return END - good


with ThreadPoolExecutor() as pool:
    control, lacking = pool.map(trial, [False, True])
if control > 1:
    print("the control failed")
    sys.exit(2)
verdict(
    lacking > 1
    and f"the job finished without its last {lacking:.1f} s, which two listeners have on their disks",
    "the job has all that the listeners heard",
)
