"""A generator forks to a monitoring sink, and to a join with a live source. After the join, a fork's branch must hold
80 MiB, which is under a third of the worker's 256 MiB. Nothing else needs a backlog.

Trigger: the feeder starts 8 s after the job. Meanwhile the monitor starves, and the queue before the join grows to three
quarters of the budget. The 80 MiB then have no room.

Right: the job finishes, as it does when the feeder starts with it (--control).
"""

import sys
import time

from _nets import Cluster, Net

from _harness.verdicts import conclude

TOKENS, LAG = 4000, 80

net = Net()
split = net.add("fork", net.add("count", name="numbers", tokens=TOKENS, size="64KiB"), name="split")
net.add("sink", net.add("zip", split, name="digest"), name="monitor")
join = net.add("zip", net.add("live", name="control"), split, name="join", size="1MiB")
twice = net.add("fork", join, name="twice")
net.add(
    "sink", net.add("zip", net.add("slice", twice, name="later", skip=LAG), twice, name="pair"), name="out"
)

with Cluster() as cluster:
    cluster.start(1, "256MiB")
    cluster.submit(net)
    if "--control" not in sys.argv:
        time.sleep(8)
    cluster.call("feed", "j", "control", input=bytes(8 * TOKENS))
    status = cluster.wait(70)
    sizes = {event["channel"]: event["to"] >> 20 for event in cluster.events("j") if event["event"] == "grow"}
    print("queues grew to, in MiB:", sizes, "- resident peak:", cluster.peaks())
    saved = status["sinks"]["out"]["saved_bytes"] // 8
    if status["state"] != "finished":
        cluster.submit(net)
        print("submitted again, on the same worker:", cluster.wait(30)["state"])
conclude(
    status["state"] != "finished" or saved != TOKENS - LAG,
    f"a job that needs a backlog of {LAG} MiB, on a worker of 256, is {status['state']} after {saved} tokens",
    "the job finishes",
)
