"""One of an antenna's three listeners restarts with its disk. etcd stops answering just after that worker has opened the store.
For two seconds of the outage, only it gets the packets.

Right: those are saved, since it listens by the map on its disk. With --control the outage begins before it starts."""

import threading

from _harness.etcd import Etcd
from _harness.proxy import Proxy
from antennas._nights import *

with Cluster(3) as cluster:
    etcd, is_armed, is_over = Etcd(cluster).start(), threading.Event(), threading.Event()

    def has_opened():
        return " listens on " in cluster.log(2)

    def hold(_):
        if is_armed.is_set() and (IS_CONTROL or has_opened()):
            is_over.wait()

    cluster.kahn("init", "--etcd", Proxy(etcd.port, hold).url)
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2]}), int(time.time()) + 3
    antennas = cluster.send(routes, start)
    cluster.submit("night", [0], start)
    require(comes_true(lambda: cluster.saved("night", "out_0"), 90), "nothing was saved")

    # A start that takes over half a second to open the store goes by its disk's map, so that one is tried again.
    for _ in range(20):
        is_armed.clear()
        cluster.kill(2)
        (cluster.dir / "worker2.log").write_text("")
        is_armed.set()
        cluster.start(2)
        require(comes_true(lambda: " listens " in cluster.log(2), 60), "the worker did not start")
        if IS_CONTROL or "by the map on its disk" not in cluster.log(2):
            break
    else:
        require(False, "the store was never opened in time")

    first, own = int(time.time() - start) + 5, cluster.ports[2]
    antennas.delay = lambda _, second, to: None if to != own and first <= second < first + 2 else 0
    sleep_until(start + first + 4)
    is_over.set()

    alone = range(first * FPS, (first + 2) * FPS)
    require(
        comes_true(lambda: cluster.saved("night", "out_0") >= alone.stop * FRAME, 120),
        "the night did not go on",
    )
    lost = [frame for frame in cluster.judge("night", 0, start)[0] if frame in alone]
    verdict(lost and f"{len(lost)} frames that were sent to a running listener are zeros", "they are saved")
