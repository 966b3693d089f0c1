"""Large networks, and a cluster whose workers can be told apart."""

import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "deadlocks"))
import _nets
from _nets import Net

from _harness.site import address

__all__ = ["CONTROL", "Cluster", "Net", "chains", "correlator"]

CONTROL = "--control" in sys.argv


class Cluster(_nets.Cluster):
    def __init__(self):
        super().__init__()
        self.env.setdefault("KAHN_LOG", "info")

    def worker_at(self, place):
        return next(it for it in self.workers if it.poll() is None and address(it) == place)

    def followers(self):
        return [it["address"] for it in self.members() if not it["is_leader"]]

    def jobs(self):
        return [json.loads(line) for line in self.call("jobs", "--json").stdout.splitlines()]


def correlator(antennas, name="big", rate=0.5):
    """A process for each baseline. The sink `out` shows whether the job runs, and `gain` can be set."""
    net = Net(name)
    forks = [net.add("fork", net.add("count", rate=rate)) for _ in range(antennas)]
    for i in range(1, antennas):
        net.add("sink", net.add("gather", *[net.add("zip", forks[i], forks[j]) for j in range(i)]))
    net.add("sink", net.add("map", net.add("count", rate=10), name="gain"), name="out")
    return net


def chains(processes, name, rate=2):
    """One slow source, and so many stages in a row."""
    net = Net(name)
    last = net.add("count", rate=rate)
    for _ in range(processes - 2):
        last = net.add("map", last)
    net.add("sink", last, name="out")
    return net
