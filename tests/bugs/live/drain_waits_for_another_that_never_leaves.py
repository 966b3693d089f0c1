"""A drain does not count on a worker whose own drain has been asked for. If that one is refused, or waits for this one in turn, nobody
leaves, so nobody copies their samples. Here the first of two holders is refused, since it alone hears another antenna.
Right: the second drain succeeds, or is refused at once. It does not wait for copies that nobody makes."""

import time

from _live import SECOND, Cluster, comes_true, verdict

KEPT = 5

with Cluster(6) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2], 1: [0], 2: [3, 4, 5]}))
    time.sleep(2)
    cluster.submit("night", [0, 1], int(time.time()) + 1, KEPT)
    cluster.kahn("cancel", "night")
    durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
    assert comes_true(lambda: durable() == KEPT * SECOND, 40)
    first, second = (
        cluster.kahn("drain", f"127.0.0.1:{cluster.ports[number]}", check=False, timeout=100)
        for number in (0, 1)
    )
    assert first.returncode == 1, first
has_waited = second.returncode and "nobody is copying them" in str(second.stderr)
verdict(has_waited and f"the second drain exits 1: {second.stderr}", "the second drain did not wait in vain")
