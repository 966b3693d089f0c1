"""Jobs of two processes each, a paced `count` and a `sink`, run on one worker of 64 MiB. They fit its budget, and have no backlog.

Trigger: 400 such jobs, for up to 60 s. The worker's heap jumps by 20 to 30 MiB during bursts of calls to the store. With
--control there are 20 jobs.

Right: the worker's resident size stays under --memory. Jobs may wait instead.
"""

import sys
import time

from _nets import Cluster, Net

from _harness.verdicts import conclude

JOBS = 20 if "--control" in sys.argv else 400

with Cluster() as cluster:
    cluster.start(1, "64MiB")
    began = time.time()
    for number in range(JOBS):
        net = Net(f"job{number}")
        net.add("sink", net.add("count", rate=20))
        if time.time() < began + 45:
            cluster.submit(net)
    while time.time() < began + 60 and max(cluster.peaks()) < 72:
        time.sleep(5)
        print(f"{time.time() - began:.0f} s: peak {cluster.peaks()} MiB")
    peak, free = max(cluster.peaks()), cluster.overview()["workers"][0]["room"] >> 20
seen = f"with {JOBS} jobs, a worker of 64 MiB reached {peak} MiB, and says that {free} MiB of its budget are free"
conclude(peak > 64, seen, seen)
