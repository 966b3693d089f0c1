"""A small paced job runs on a cluster of eight idle workers. A correlator is submitted beside it. No fault, and no other load.

Trigger: the correlator only nearly fits. Each try places it many times, on the thread that sends the leader's heartbeats.
That takes over 3 s, so the lead passes on, and the next leader tries again, for ever. With --control the workers are
larger, so it fits.

It has 23,000 processes, or with --brief the brief's 15,000.

Right: whatever becomes of the correlator, the lead changes hands twice at most.
"""

import sys
import time

from _nets import Cluster, Net

from _harness.verdicts import conclude
from _harness.waits import until

ANTENNAS, MEMORY = (172, 390) if "--brief" in sys.argv else (210, 570)
if "--control" in sys.argv:
    MEMORY = 1024

big = Net("big")
forks = [big.add("fork", big.add("count", rate=0.2, size="32KiB")) for _ in range(ANTENNAS)]
for i in range(1, ANTENNAS):
    big.add("sink", big.add("gather", *[big.add("zip", forks[i], forks[j]) for j in range(i)]))
small = Net()
small.add("sink", small.add("count", rate=20), name="out")

with Cluster() as cluster:
    cluster.env["KAHN_LOG"] = "info"
    cluster.start(8, f"{MEMORY}MiB")
    cluster.submit(small, "--workers", 1)
    until(lambda: cluster.saved("j"), 20, "the small job starts")
    cluster.submit(big, "--workers", 8)
    began = moved = time.time()
    seen, pauses = 0, []
    while time.time() < began + 45:
        if (saved := cluster.saved("j")) > seen:
            pauses.append(time.time() - moved)
            seen, moved = saved, time.time()
        time.sleep(0.2)
    pauses.append(time.time() - moved)
    changes = sum(worker.log.read_text().count("this worker leads") for worker in cluster.workers) - 1
    status = cluster.status("big")
    print(
        f"{len(big.d['processes'])} processes on workers of {MEMORY} MiB: {status['state']}: {status.get('cause')}"
    )
    asked = [cluster.call("workers", check=False) for _ in range(3)]
    print("`kahn workers`, three times:", [(it.returncode, it.said) for it in asked])
    print("the small job's events:", [event["event"] for event in cluster.events("j")])
seen = f"in 45 s the lead passed {changes} times, and the small job went up to {max(pauses):.1f} s without saving"
conclude(changes > 2, seen, seen)
