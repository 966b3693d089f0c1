"""A feedback loop is a delay line that starts with 1,500,000 tokens of 8 bytes: 12 MB, on workers of 64 MiB.

Trigger: the length of `initial`. The leader keeps several copies of the list, and none is in its budget. With --control the
list has 1,000 values.

Right: no worker's resident size passes --memory, whether the job runs or is refused.
"""

import sys

from _nets import Cluster, Net

from _harness.verdicts import conclude

net = Net()
join = net.add("zip", net.add("count", tokens=100), group="a")
split = net.add("fork", join, group="b")
net.connect(split, join, initial=[2**63 + i for i in range(1000 if "--control" in sys.argv else 1_500_000)])
net.add("sink", split)

with Cluster() as cluster:
    cluster.start(3, "64MiB")
    refused = cluster.submit(net, "--workers", 2, check=False).returncode
    state = "refused" if refused else cluster.wait(60)["state"]
    peak = max(cluster.peaks())
seen = f"a worker of 64 MiB reached {peak} MiB, and the job is {state}"
conclude(peak > 64, seen, seen)
