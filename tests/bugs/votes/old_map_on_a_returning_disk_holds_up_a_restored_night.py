"""A worker is down while its antenna is mapped to three others. Another of the old listeners later falls silent for good, and the
night goes on. The store is backed up, and at once goes back to that backup. The first worker is then started with the rest.

docs/live.md: a job waits for a listener that may have heard a frame. The silent one had been dropped before the backup, and has
none that the night needs. Right: the night goes on by itself. With --control the first worker stays down.
With --killed the other old listener's process has ended, so that its address refuses connections."""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, comes_true, verdict

IS_KILLED = "--killed" in sys.argv


def catches_up(seconds):
    """Whether the night comes to save what is being sent now."""
    now = time.time()
    return comes_true(lambda: cluster.saved_seconds("night") > now - start, seconds)


with Cluster(6) as cluster:
    cluster.map({0: [0, 1, 2]})
    cluster.antennas({0: cluster.ports})
    start = int(time.time()) + 2
    cluster.submit("night", [0], start)
    assert comes_true(lambda: cluster.saved_seconds("night") >= 1, 40)
    cluster.kill(2)
    if IS_KILLED:
        cluster.kill(0)
        time.sleep(5)
        assert catches_up(40)
    cluster.map({0: [3, 4, 5]})
    # Dropped listeners go on for 2 s.
    time.sleep(4)
    assert catches_up(40)
    if not IS_KILLED:
        cluster.signal(signal.SIGSTOP, 0)
    assert catches_up(40)

    cluster.kill(1, 3, 4, 5)
    cluster.execute("cp", "-a", cluster.store, "backup")
    shutil.rmtree(cluster.store)
    cluster.execute("cp", "-a", "backup", cluster.store)
    cluster.kahn("init", "--restored", "--take-over")
    cluster.start(*([] if "--control" in sys.argv else [2]), 1, 3, 4, 5)
    time.sleep(1)
    verdict(
        not catches_up(25) and f"after 25 s the night still waits: {cluster.status('night').get('cause')}",
        "the night goes on",
    )
