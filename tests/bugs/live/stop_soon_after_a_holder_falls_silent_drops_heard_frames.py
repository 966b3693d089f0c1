"""If a worker that holds its antennas doesn't answer, `stop` waits, and ends after all that the listeners have heard.

Here a holder, not the owner, has been paused for less time than it takes to replace it. It goes on long
after the stop, or just as that asks the holders. Control: it is not paused.
"""

import signal
import sys
import time

from _live import FPS, KAHN, Cluster, comes_true, verdict

SILENT_FOR = 1.8


def trial(pauses, goes_on_after=0):
    """The seconds that were sent before the stop, and that the job lacks."""
    with Cluster(3) as cluster:
        cluster.antennas(cluster.map({0: [0, 1, 2]}))
        start = int(time.time()) + 3
        cluster.submit("night", [0], start)
        assert comes_true(lambda: cluster.saved_seconds("night") >= 3, 40)
        if pauses:
            cluster.signal(signal.SIGSTOP, 2)
        time.sleep(SILENT_FOR)
        asked = time.time() - start
        stop = cluster.spawn([KAHN, "stop", "night"], "stop")
        time.sleep(goes_on_after)
        cluster.signal(signal.SIGCONT, 2)
        code = stop.wait(60)
        count, _, wrong = cluster.judge("night", 0, start)
        assert not wrong
        print(f"stop at {asked:.1f} s exited {code}: {cluster.log('stop')!r}; saved {count / FPS} s")
        return asked - count / FPS


if trial(False) > 1:
    print("the control failed")
    sys.exit(2)
lacking = max(trial(True, 6), trial(True, 0.1))
verdict(
    lacking > 1
    and f"the job finished without the last {lacking:.1f} s before the stop, which two listeners heard",
    "the job has all that the listeners heard",
)
