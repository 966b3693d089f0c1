"""One antenna falls silent for 3 s, and one listener is paused meanwhile. The antenna's packets then reach that listener
a second before they reach the other two. The listener wakes with them in its socket.

Right: every frame that it was sent is saved. Control: the listener is not paused.
"""

from _cuts import *

with CutCluster() as cluster:

    def delay(station, second, to, first=cluster.ports[0]):
        return None if station == 0 and 1 <= second < (4 if to == first else 5) else 0

    cluster.begin(delay)
    sleep_until(cluster.origin + 3)
    if not IS_CONTROL:
        cluster.signal(signal.SIGSTOP, 0)
    sleep_until(cluster.origin + 6)
    cluster.signal(signal.SIGCONT, 0)
    lost = [it for it in cluster.lost() if not FPS <= it < 4 * FPS]
    verdict(
        lost and f"frames that the paused listener heard are zeros, at {spans(lost)}",
        "every frame that was heard is saved",
    )
