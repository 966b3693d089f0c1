"""A cancelled night keeps its samples. Two of their three holders are drained, which exits 0 once other workers have the samples. The
third then dies together with etcd, whose older snapshot is put back. Three empty machines take the old addresses.

Right: the night is resumed, and reads its samples from the workers that they were handed to. With --control etcd survives."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, SECOND, Cluster, Etcd, comes_true, spans, verdict

SECONDS = 3

with Cluster(6, start=False) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start(*range(6))
    cluster.await_workers(6)
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 2
    cluster.submit("night", [0], start, take=SECONDS)
    cluster.kahn("cancel", "night")
    etcd.save()
    durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
    assert comes_true(lambda: durable() >= SECONDS * SECOND, 20)
    for number in 0, 1:
        cluster.await_workers(6 - number)
        cluster.kahn("drain", f"127.0.0.1:{cluster.ports[number]}")
        assert cluster.workers.pop(number).wait(10) == 0
    time.sleep(4)

    cluster.kill(2, 3, 4, 5)
    cluster.wipe(0, 1, 2)
    if "--control" not in sys.argv:
        etcd.restore()
        cluster.kahn("init", "--restored", "--take-over")
    cluster.start(*range(6))
    cluster.await_workers(6)
    cluster.submit("night", [0], start, take=SECONDS)
    if not cluster.reaches("night", "finished failed", 15):
        print("the night waits:", cluster.status("night")["cause"])
        print(cluster.kahn("give-up", "night").stdout.decode().strip())
        cluster.reaches("night", "finished failed", 15)
    state, (count, zeros, wrong) = cluster.status("night")["state"], cluster.judge("night", 0, start)
    verdict(
        (count != SECONDS * FPS or zeros or wrong)
        and f"the night is {state} with {count} frames, and zeros at {spans(zeros)}",
        "the night has all of its samples",
    )
