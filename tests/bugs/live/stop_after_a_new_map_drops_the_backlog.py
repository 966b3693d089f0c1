"""One of three workers dies, so the other two only write the last 12 s of a night. The antennas are switched off. Three more
workers are started, the antennas are mapped to those, and the night is stopped.

`stop` should end "after all that the listeners have heard". But the job ends where the worker died, with exit 0 and no gap,
though both old listeners are up and have the rest. Control: the new map keeps those two."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, Cluster, until, verdict

LOST_AT, END = 4, 16


def trial(listeners):
    """The seconds that the antennas sent, and that the job lacks."""
    with Cluster(6, start=False) as cluster:
        cluster.start(0, 1, 2)
        cluster.await_workers(3)
        antennas, start = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [0, 1, 2]})), int(time.time()) + 3
        cluster.submit("night", [0, 1], start)
        until(start + LOST_AT)
        cluster.kill(0)
        until(start + END)
        antennas.stop()
        cluster.start(3, 4, 5)
        cluster.await_workers(5)
        cluster.map({0: listeners, 1: listeners})
        time.sleep(8)
        stop = cluster.kahn("stop", "night", "--fill-gaps", check=False)
        count, zeros, wrong = cluster.judge("night", 0, start)
        assert not wrong
        good = (count - len(zeros)) / FPS
        print(f"mapped to {listeners}: stop exited {stop.returncode}; saved {good} s of {END}")
        return END - good


with ThreadPoolExecutor() as pool:
    control, lacking = pool.map(trial, [[1, 2, 3], [3, 4, 5]])
if control > 1:
    print("the control failed")
    sys.exit(2)
verdict(
    lacking > 1
    and f"the job finished without its last {lacking:.1f} s, which two running workers have on their disks",
    "the job has all that the listeners heard",
)
