"""Three listeners' disks have gone round with samples that no job keeps. They restart during an outage of etcd. The night that follows
is over before etcd is back, and would fill half of each disk.

Right: they make room for it, and it has every frame. With --control etcd is up."""

from _harness.etcd import Etcd
from antennas._nights import *

STATIONS, SECONDS = range(2), 10

with Cluster(3, "16MiB", rate=4 * RATE) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start_all()
    cluster.send(cluster.map({station: [0, 1, 2] for station in STATIONS}), 0)
    time.sleep(18)
    cluster.submit("night", STATIONS, start := int(time.time()) + 8, SECONDS)
    if not IS_CONTROL:
        etcd.child.send_signal(signal.SIGSTOP)
    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2)
    sleep_until(start + SECONDS + 1)
    etcd.child.send_signal(signal.SIGCONT)

    require(cluster.finishes("night", 120), "the night did not finish")
    zeros = cluster.judge("night", 0, start)[0]
    print(*cluster.causes("night"), sep="\n")
    verdict(
        zeros and f"frames that reached three running listeners are zeros: {spans(zeros)}",
        "it has every frame",
    )
