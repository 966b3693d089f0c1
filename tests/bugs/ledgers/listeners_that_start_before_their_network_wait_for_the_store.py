"""After a power cut the workers start first, their network comes up a little later, and etcd comes last.

Right: they listen by the maps on their disks once the network is up, so every frame from then on is saved.
Control: the network is up before they start. The script needs a network namespace of its own.
"""

from _harness.etcd import Etcd
from antennas._nights import *

HOST, STATIONS, OUTAGE = "10.77.0.1", range(3), 8


class Wildcard(Cluster):
    def start(self, *numbers):
        for n in numbers:
            flags = ["--listen", f"0.0.0.0:{self.ports[n]}", "--disk", self.disks[n], *self.flags[n]]
            self.workers[n] = self.launch_worker(*flags, log=f"worker{n}.log")


shell(
    "ip link add eth0 up type veth peer name switch",
    "ip link set switch up",
    f"ip address add {HOST}/24 dev eth0",
)
with Wildcard(3) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start_all()
    routes = cluster.map(dict.fromkeys(STATIONS), "--spares", 0, "--lateness", 2)
    start = int(time.time()) + 3
    cluster.send(routes, start)
    cluster.submit("night", STATIONS, start)
    require(comes_true(lambda: cluster.saved("night", "out_0"), 30), "nothing was saved")

    cluster.kill(0, 1, 2)
    end(etcd.child)
    if not IS_CONTROL:
        shell(f"ip address delete {HOST}/24 dev eth0")
    for n in range(3):
        (cluster.dir / f"worker{n}.log").unlink()
    cluster.start(0, 1, 2)
    require(comes_true(lambda: all(cluster.log(n) for n in range(3)), 30), "the workers have said nothing")
    time.sleep(3)
    shell(f"ip address replace {HOST}/24 dev eth0")
    heard = range(first := int((time.time() - start + 3) * FPS), first + (OUTAGE - 3) * FPS)
    time.sleep(OUTAGE)
    etcd.start()

    require(
        comes_true(lambda: cluster.saved("night", "out_0") >= heard.stop * FRAME, 60),
        "the night did not go on",
    )
    lost = [frame for frame in cluster.judge("night", 0, start)[0] if frame in heard]
    print(cluster.log(0)[:600])
    verdict(lost and f"{len(lost)} frames that reached three running workers are zeros", "they are saved")
