"""A night is submitted ahead of its start. Before that comes, etcd is lost, an older snapshot is put back, and `init --restored` says
that commands since the snapshot still hold. The workers are back before the start, and hear every frame.

Right: the night runs, and saves them. With --control another command comes between the `submit` and the loss."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, Cluster, Etcd, until, verdict

LEAD, SECONDS = 15, 3

with Cluster(3, start=False) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    etcd.save()
    start = int(time.time()) + LEAD
    cluster.submit("night", [0], start, SECONDS)
    if "--control" in sys.argv:
        cluster.kahn("map", "--remeasure", 0)
    time.sleep(4)

    cluster.kill(0, 1, 2)
    etcd.restore()
    print(cluster.kahn("init", "--restored", "--take-over").said)
    cluster.start(0, 1, 2)
    until(start + SECONDS)
    cluster.reaches("night", "finished failed", 15)
    status, (count, _, wrong) = cluster.status("night"), cluster.judge("night", 0, start)
    dump = cluster.kahn("dump", "dump", "--from", start, "--seconds", SECONDS, check=False)
    print(f"`dump` of the night exits {dump.returncode} {dump.said}; the stall is {status.get('stall')}")
    verdict(
        (count != SECONDS * FPS or wrong)
        and f"the night is {status['state']} with the cause {status['cause']}, and has saved {count} frames; "
        f"its antennas' start is {status.get('antennas_start')}",
        f"the night has saved all {count} frames",
    )
