"""One of two antennas is dead, and then one of its listeners hangs for good. The only job is expendable. The disks hold 12 s.

Right: the wait ends by itself, so the job goes on or fails. Control: the job is not expendable.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "antennas"))
from _nights import IS_CONTROL, Cluster, require

from _harness.antennas import FPS, FRAME
from _harness.verdicts import verdict
from _harness.waits import comes_true

with Cluster(4, "3MiB") as cluster:
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}), int(time.time()) + 3
    cluster.send(routes, start, delay=lambda station, second, to: None if station and second > 1 else 0)
    cluster.submit("side", routes, start, None, *([] if IS_CONTROL else ["--expendable"]))

    def saved():
        return cluster.saved("side", "out_1") / (FPS * FRAME)

    require(comes_true(lambda: saved() > 4, 60, 0.5), "the job did not begin")
    cluster.signal(signal.SIGSTOP, 2)
    hung_at = time.time() - start
    has_ended = comes_true(
        lambda: saved() > hung_at + 3 or cluster.status("side")["state"] == "failed", 45, 1
    )
    status = cluster.status("side")
    print(status["state"], status["cause"], *cluster.causes("side"), sep="\n")
    verdict(not has_ended and f"45 s later the job still stands at {saved()} s", "the wait ends by itself")
