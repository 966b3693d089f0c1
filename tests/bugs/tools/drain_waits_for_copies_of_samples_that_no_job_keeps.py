"""A cancelled side job keeps two seconds of an antenna. Some seconds after their end, a listener dies, and a spare takes its place and
copies them. Another listener is then drained.

Right: the drain exits 0. With --control the job has no end, so it keeps far more."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import SECOND, Cluster, comes_true, verdict

with Cluster(5) as cluster:
    addresses = [f"127.0.0.1:{port}" for port in cluster.ports]
    listeners = [n for n in range(5) if addresses[n] != cluster.leader()][:3]
    cluster.antennas(cluster.map({0: listeners}))
    start = int(time.time()) + 3
    cluster.submit("side", [0], start, None if "--control" in sys.argv else 2)
    cluster.kahn("cancel", "side")
    assert cluster.status("side")["state"] == "cancelled"
    # It returns once the fifth second is released.
    cluster.kahn("dump", "dump", "--from", start + 4, "--seconds", 1)
    cluster.kill(listeners[2])
    assert comes_true(
        lambda: cluster.status("side")["live_sources"]["antenna_0"]["durable"] >= 2 * SECOND, 20
    )
    time.sleep(3)
    drain = cluster.kahn("drain", addresses[listeners[1]], check=False)
    last = drain.said.splitlines()[-1]
    verdict(drain.returncode and f"the drain exits {drain.returncode}: {last}", "the drain exits 0")
