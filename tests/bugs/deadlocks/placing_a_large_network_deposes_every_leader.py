"""A correlator with a process for each baseline, on four idle workers of 2 GiB. No fault, and no other load.

Trigger: 690 antennas, which is 240,000 processes and 714,000 channels, within the documented limits. The leader places them on
the thread that sends its heartbeats. That takes over 3 s, so the standby takes over, and begins again. With --control there
are 250 antennas.

Right: the job starts within a minute, or stops with a cause, and the lead changes hands twice at most.
"""

import sys
import time

from _nets import Cluster, Net

from _harness.verdicts import conclude

ANTENNAS = 250 if "--control" in sys.argv else 690

net = Net()
forks = [net.add("fork", net.add("count", tokens=3, size=1024)) for _ in range(ANTENNAS)]
for i in range(1, ANTENNAS):
    net.add("sink", net.add("gather", *[net.add("zip", forks[i], forks[j]) for j in range(i)]))

with Cluster() as cluster:
    cluster.env["KAHN_LOG"] = "info"
    cluster.start(4, "2GiB")
    cluster.submit(net, "--workers", 4)
    began = time.time()
    while (status := cluster.status("j"))["state"] == "waiting" and time.time() < began + 60:
        time.sleep(2)
    changes = sum(worker.log.read_text().count("this worker leads") for worker in cluster.workers) - 1
    seen = f"after {time.time() - began:.0f} s the job is {status['state']}, and the lead has passed {changes} times"
    print(f"cause: {status.get('cause')}; verdict: {status['verdict']}; events: {cluster.events('j')[:3]}")
conclude(status["state"] == "waiting" or changes > 2, seen, seen)
