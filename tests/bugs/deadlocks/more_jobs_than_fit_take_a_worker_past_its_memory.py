"""A thousand jobs, each a paced `count` and a `sink`, are submitted to one worker of 64 MiB. With --control there are 20.

Right: those for which it has room run and save, the others wait, and its resident size stays under --memory.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from _nets import Cluster, Net

from _harness.verdicts import conclude
from _harness.waits import until

JOBS = 20 if "--control" in sys.argv else 1000


def submit(number):
    net = Net(f"job{number}")
    net.add("sink", net.add("count", rate=1), name="out")
    cluster.submit(net)


def running():
    return [
        line.split()[0] for line in cluster.call("jobs", text=True).stdout.splitlines() if " running " in line
    ]


def has_saved_a_while():
    names = running()
    return names and cluster.status(names[0])["sinks"]["out"]["saved_bytes"] >= 20 * 8


with Cluster() as cluster, ThreadPoolExecutor(4) as pool:
    submit(0)
    list(pool.map(submit, range(1, JOBS)))
    cluster.start(1, "64MiB")
    until(lambda: max(cluster.peaks()) > 64 or has_saved_a_while(), 180, "a job saves twenty tokens", 1)
    peak, count = max(cluster.peaks()), len(running())
seen = f"with {count} of {JOBS} jobs running, a worker of 64 MiB reached {peak} MiB"
conclude(peak > 64, seen, seen)
