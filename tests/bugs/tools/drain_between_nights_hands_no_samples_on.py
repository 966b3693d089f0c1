"""Between nights, an antenna's three listeners are drained one after the other, as to replace their machines. Three more workers
of the map have empty disks. A stretch that the disks held is then dumped.

Right: each drain waits until two others have the worker's samples, and that of the last listener exits 1. So the stretch is still
there. With --control a job keeps it."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, comes_true, verdict

with Cluster(6) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 2
    if "--control" in sys.argv:
        cluster.submit("night", [0], start)
        cluster.kahn("cancel", "night")
    dump = lambda folder: cluster.kahn("dump", folder, "--from", start, "--seconds", 2, check=False)
    assert (before := dump("before")).returncode == 0, before.said
    exits = []
    for number in range(3):
        # A drain exits 1 while there is no leader.
        cluster.await_workers(6 - number)
        drain = cluster.kahn("drain", f"127.0.0.1:{cluster.ports[number]}", check=False)
        print(f"drain {number}: {drain.returncode}, {drain.said}")
        exits.append(drain.returncode)
        if drain.returncode:
            break
        assert comes_true(lambda: cluster.workers[number].poll() == 0, 10)
        time.sleep(3)
    after = dump("after")
    print(f"dump: {after.returncode}, {after.said}")
    verdict(
        exits == [0, 0, 0]
        and f"all three listeners were drained with exit 0, and `dump` then exits {after.returncode}",
        f"the drains gave {exits}, and `dump` {after.returncode}",
    )
