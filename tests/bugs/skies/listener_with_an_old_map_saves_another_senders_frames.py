"""While a listener is off, station 0 is mapped to another sender. The former one goes on sending. The listener starts during an
outage of etcd, in which a second of the new sender's packets is lost.

Right: that second is a gap, and the night finishes. With --control the listener starts after the outage.
With --rate the former sender, and its map, also have twice the sample rate."""

from _harness.etcd import Etcd
from antennas._nights import *


class Former(Antennas):
    def send(self, _, frame):
        if "out" not in vars(self):
            vars(self)["out"] = socket.socket(type=socket.SOCK_DGRAM)
            self.out.bind(("127.0.0.2", 0))
        for port in self.routes[0]:
            self.out.sendto(packet(0, frame, samples(9, frame) * self.width), ("127.0.0.1", port))


with Cluster(4, rate=RATE * (1 + ("--rate" in sys.argv))) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start_all()
    cluster.senders.append(Former(cluster.map({0: [0, 1, 2]}, sender="127.0.0.2"), 0, rate=cluster.rate))
    time.sleep(3)
    cluster.kill(2)
    cluster.rate = RATE
    routes, origin = cluster.map({0: [0, 1, 2]}), int(time.time()) + 5
    cluster.send(routes, origin, lambda station, second, to: None if 5 <= second < 6 else 0)
    cluster.submit("night", [0], origin, 12)
    sleep_until(origin + 1)
    etcd.child.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.start(2)
    sleep_until(origin + 9)
    etcd.child.send_signal(signal.SIGCONT)
    if IS_CONTROL:
        cluster.start(2)
    if not cluster.finishes("night", 25):
        verdict(f"the night stands still: {cluster.status('night').get('cause')}", "")
    _, wrong = cluster.judge("night", 0, origin)
    verdict(
        wrong and f"the former sender's frames are saved at {spans(wrong)}", "only the mapped sender is saved"
    )
