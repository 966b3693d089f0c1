"""A cancelled night keeps 3 s of samples, all of which have been heard. One of their holders is destroyed, and an idle worker of the
map takes its place. Copying them should take that 1.5 s. After 12 s the other two holders are destroyed.

Right: the night is resumed, and has its samples. With --control the map's log gets a record while the new holder is in place."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, SECOND, Cluster, comes_true, spans, verdict

SECONDS = 3

with Cluster(4) as cluster:
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 2
    cluster.submit("night", [0], start, SECONDS)
    cluster.kahn("cancel", "night")
    durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
    assert comes_true(lambda: durable() == SECONDS * SECOND, 20)
    antennas.stop()
    # The holders note that the job has stopped, and has no gaps. Nothing changes the map's log after that.
    time.sleep(15)

    cluster.kill(0)
    stand_in = f"127.0.0.1:{cluster.ports[3]}"
    changes = lambda: [it for n in (1, 2) for it in cluster.log(f"worker{n}").splitlines() if "held by" in it]
    assert comes_true(lambda: any(stand_in in it for it in changes()), 20), "no worker stands in"
    if "--control" in sys.argv:
        cluster.kahn("map", "--remeasure", 0)
    time.sleep(12)

    cluster.kill(1, 2)
    cluster.wipe(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.await_workers(4)
    cluster.submit("night", [0], start, SECONDS)
    cluster.reaches("night", "finished failed", 12)
    status, (count, zeros, wrong) = cluster.status("night"), cluster.judge("night", 0, start)
    verdict(
        (count != SECONDS * FPS or zeros or wrong)
        and f"the night is {status['state']} with {count} frames, and zeros at {spans(zeros)}: {status['cause']}",
        "the night has all of its samples",
    )
