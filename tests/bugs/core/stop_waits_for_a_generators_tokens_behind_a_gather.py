"""`stop` lets generators go on until the live input is used, and no longer.

Live tokens are gathered with an unpaced generator's, and then zipped with a clock. All of them are saved before the stop.
Its end of the stream lets the gather fill its queue with the generator's. In the control that queue is small.
"""

import subprocess
import time

from _core import KAHN, Cluster, Net, verdict

FED = 5


def stops(name, capacity):
    n = Net(name)
    n.chain(n.p("input", "live"), n.p("both", "gather"))
    n.c(n.p("filler", "count"), "both.1")
    n.c("both", n.p("pair", "zip"), capacity=capacity)
    n.c(n.p("clock", "count", rate=5), "pair.1")
    n.c("pair", n.p("out", "sink"))
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=bytes(8 * FED), check=True)
    while cluster.status(name)["sinks"]["out"]["saved_bytes"] < 2 * 8 * FED:
        time.sleep(0.2)
    try:
        return cluster.kahn("stop", name, timeout=45).returncode == 0
    except subprocess.TimeoutExpired:
        print([event["cause"] for event in cluster.events(name) if event["event"] == "stall"])
        return False


with Cluster() as cluster:
    cluster.worker()
    assert stops("control", 64), "the control failed"
    is_right = stops("trial", None)
verdict(
    is_right, f"with all live input saved, `stop` {'returns' if is_right else 'has not returned in 45 s'}"
)
