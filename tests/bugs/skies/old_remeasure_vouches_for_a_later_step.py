"""While one listener is off, the operator remeasures an antenna whose clock is right. At 8 s that clock steps back by 60 ms, and the
other two doubt it. At 10 s the listener starts, during an outage of etcd. At 18 s a job is submitted for the whole night.

Right: it saves none of the stepped clock's frames. With --control nobody remeasures."""

from _harness.etcd import Etcd
from antennas._nights import *

with Cluster(4) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start_all()
    routes, origin = cluster.map({station: [0, 1, 2] for station in range(5)}), int(time.time()) + 3
    cluster.send(routes, origin, error=lambda station, second: -0.06 * (station == 0 and second >= 8))
    sleep_until(origin + 1)
    cluster.kill(2)
    if not IS_CONTROL:
        cluster.kahn("map", "--remeasure", 0)
    require(time.time() < origin + 6, "`map` was slow")
    sleep_until(origin + 10)
    etcd.child.send_signal(signal.SIGSTOP)
    cluster.start(2)
    sleep_until(origin + 14)
    etcd.child.send_signal(signal.SIGCONT)
    sleep_until(origin + 18)
    cluster.submit("night", [0], origin, 18)
    require(cluster.finishes("night", 30), "the night did not finish")
    _, wrong = cluster.judge("night", 0, origin)
    verdict(wrong and f"frames are saved 60 ms early at {spans(wrong)}", "the stepped clock is a gap")
