"""A fork's branch must hold 31.9 MiB of tokens, on one worker of 64 MiB.

Trigger: the stream has tokens of two sizes, most of 8 bytes and a few of 16. With --control all have 8.

Right: the job finishes, since its backlog is under half of --memory.
"""

import sys

from _nets import Cluster, Net

from _harness.verdicts import conclude

LAG = int(31.9 * 2**20) // 8

net = Net()
rare = net.add("count", tokens=10, size=8 if "--control" in sys.argv else 16)
split = net.add("fork", net.add("gather", net.add("count", tokens=LAG + 100), rare))
net.add("sink", net.add("zip", net.add("slice", split, skip=LAG), split), name="out")

with Cluster() as cluster:
    cluster.start(1, "64MiB")
    cluster.submit(net)
    status, peak = cluster.wait(60), max(cluster.peaks())
seen = f"with a backlog of 31.9 MiB on a worker of 64, the job is {status['state']}; the worker reached {peak} MiB"
conclude(status["state"] != "finished", seen, seen)
