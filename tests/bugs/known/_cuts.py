"""A night on four workers, with its log in etcd. A firewall can cut off the first listener, whose sockets it knows by their group."""

import functools
import operator

from _harness.etcd import Etcd
from antennas._nights import *

GROUP, SECONDS_SAVED = 4242, 8


class CutCluster(Cluster):
    def __init__(self):
        super().__init__(4)

    def begin(self, delay):
        self.etcd = Etcd(self).start()
        self.kahn("init", "--etcd", self.etcd.url)
        self.start(1, 2, 3)
        self.await_workers(3)
        self.start(0, group=GROUP)
        self.await_workers(4)
        self.routes = self.map({station: [1, 2, 0] for station in range(3)})
        self.origin = int(time.time()) + 5
        self.antennas = self.send(self.routes, self.origin, delay)
        self.submit("night", self.routes, self.origin, SECONDS_SAVED)

    def cut(self, how, spares_etcd):
        spared = f"tcp dport {self.etcd.port} accept" if spares_etcd else ""
        rules = f"""table inet cut {{ chain out {{ type filter hook output priority 0
            {spared}
            tcp flags rst accept
            meta skgid {GROUP} tcp sport != {self.ports[0]} {how}
        }}
        chain in {{ type filter hook input priority 0
            tcp dport {self.ports[0]} {how}
        }}\n}}"""
        subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)

    def repair(self):
        shell("nft delete table inet cut")

    def lost(self):
        require(self.finishes("night", 60), "the night did not finish")
        require(self.antennas.worst_delay < 0.15, "the sender was late")
        lost = [
            frame
            for station in self.routes
            for frame in functools.reduce(operator.iadd, self.judge("night", station, self.origin), [])
        ]
        print(*self.causes("night")[:2], sep="\n")
        return lost
