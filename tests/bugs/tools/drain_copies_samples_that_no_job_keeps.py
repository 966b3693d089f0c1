"""Between nights an antenna is mapped to three other listeners, and its former ones are drained. A stretch that only those held is
then dumped again.

Right: each drain exits 0, and the dump is what it was. With --control a job keeps the stretch."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, verdict

with Cluster(6) as cluster:
    cluster.map({0: [0, 1, 2]})
    cluster.antennas({0: cluster.ports})
    start = int(time.time()) + 2
    if "--control" in sys.argv:
        cluster.submit("night", [0], start)
        cluster.kahn("cancel", "night")
    dump = lambda folder, second=start: cluster.kahn(
        "dump", folder, "--from", second, "--seconds", 2, check=False
    )
    assert (before := dump("before")).returncode == 0, before.said
    cluster.map({0: [3, 4, 5]})
    assert (later := dump("later", int(time.time()) + 2)).returncode == 0, later.said
    for number in range(3):
        # A drain exits 1 while there is no leader.
        cluster.await_workers(6 - number)
        cluster.kahn("drain", f"127.0.0.1:{cluster.ports[number]}")
        assert cluster.workers[number].wait(10) == 0
    after = dump("after")
    held = lambda folder: (cluster.dir / folder / "antenna_0.vdif").read_bytes()
    verdict(
        (after.returncode or held("after") != held("before"))
        and f"after the drains, `dump` exits {after.returncode}: {after.said}",
        "the stretch has been handed on",
    )
