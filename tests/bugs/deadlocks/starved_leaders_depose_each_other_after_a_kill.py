"""A paced job of the brief's size, 15,000 processes, runs on four workers.

Trigger: other programs leave each worker about a twentieth of a core, and then one worker is killed. Placing the job again
takes the leader over 3 s, in which it sends no heartbeat. So does it each leader after it. With --control there is the same
load, but no kill.

Right: the job saves again, and the lead changes hands three times at most.
"""

import os
import sys
import time

from _nets import Cluster, Net

from _harness.site import address
from _harness.verdicts import conclude
from _harness.waits import until

ANTENNAS, RIVALS = 172, 20

net = Net()
forks = [net.add("fork", net.add("count", rate=0.2)) for _ in range(ANTENNAS)]
for i in range(1, ANTENNAS):
    net.add("sink", net.add("gather", *[net.add("zip", forks[i], forks[j]) for j in range(i)]))


def saved(cluster):
    return sum(sink["saved_bytes"] for sink in cluster.status("j")["sinks"].values())


def leads(cluster):
    return sum(worker.log.read_text().count("this worker leads") for worker in cluster.workers)


with Cluster() as cluster:
    cluster.env["KAHN_LOG"] = "info"
    cluster.start(4, "1GiB")
    cluster.submit(net, "--workers", 4)
    until(lambda: saved(cluster), 30, "the job starts")
    leader, core = cluster.leader(), max(os.sched_getaffinity(0))
    for worker in cluster.workers:
        for thread in os.listdir(f"/proc/{worker.pid}/task"):
            try:
                os.sched_setaffinity(int(thread), {core})
            except ProcessLookupError:
                pass
    for _ in range(RIVALS):
        cluster.launch("taskset", "-c", core, "sh", "-c", "while :; do :; done")
    time.sleep(5)
    before = leads(cluster)
    if "--control" not in sys.argv:
        next(worker for worker in cluster.workers if address(worker) != leader).kill()
    time.sleep(15)
    was = saved(cluster)
    time.sleep(45)
    gained, changes, status = saved(cluster) - was, leads(cluster) - before, cluster.status("j")
    print(status["state"], "-", status.get("cause"))
    asked = cluster.call("workers", check=False)
    print("`kahn workers` exits", asked.returncode, asked.said)
seen = f"in 60 s the lead passed {changes} times, and in the last 45 the job saved {gained} bytes"
conclude(changes > 3 or not gained, seen, seen)
