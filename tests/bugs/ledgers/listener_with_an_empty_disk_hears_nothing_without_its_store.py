"""One of an antenna's three listeners gets a new disk, and starts during an outage of etcd. For two seconds only it gets the packets.

Right: those are saved. With --control it keeps its disk."""

from _harness.etcd import Etcd
from antennas._nights import *

with Cluster(3) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2]}), int(time.time()) + 3
    antennas = cluster.send(routes, start)
    cluster.submit("night", [0], start)
    require(comes_true(lambda: cluster.saved("night", "out_0"), 90), "nothing was saved")

    etcd.child.send_signal(signal.SIGSTOP)
    cluster.kill(2)
    if not IS_CONTROL:
        cluster.wipe(2)
    cluster.start(2)
    first, own = int(time.time() - start) + 5, cluster.ports[2]
    antennas.delay = lambda _, second, to: None if to != own and first <= second < first + 2 else 0
    sleep_until(start + first + 4)
    etcd.child.send_signal(signal.SIGCONT)

    alone = range(first * FPS, (first + 2) * FPS)
    require(
        comes_true(lambda: cluster.saved("night", "out_0") >= alone.stop * FRAME, 120),
        "the night did not go on",
    )
    lost = [frame for frame in cluster.judge("night", 0, start)[0] if frame in alone]
    verdict(lost and f"{len(lost)} frames that reached a running listener are zeros", "they are saved")
