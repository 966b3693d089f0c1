"""`stop` gives up on a merge that never wants its live input, and on all that it holds up, also a loop.

The loop's zip waits for feedback from a fork that waits for room. In the control the loop has more tokens than its queues
hold, so the zip waits for room too.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from _core import KAHN, Cluster, Net, verdict


def stops(name, delay):
    n = Net(name, capacity=64)
    n.chain(n.p("input", "live"), n.p("sum", "zip"), n.p("split", "fork"), n.p("sorted", "merge"))
    n.c("split.1", "sum.1", initial=[1] * delay, capacity=4096)
    n.c(n.p("clock", "count", rate=20), "sorted.1")
    n.c("sorted", n.p("out", "sink"))
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=bytes(range(8)) * 100, check=True)
    try:
        code = cluster.stop_when_asked(name, timeout=60).returncode
    except subprocess.TimeoutExpired:
        code = None
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    print(f"{name}: stop exits {code}; {cluster.status(name)['verdict']}; {stalls}")
    return code == 0


with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.worker()
    control, is_right = pool.map(stops, ["control", "trial"], [50, 1])
assert control, "the control failed"
verdict(is_right, f"`stop` {'returns' if is_right else 'has not returned in 60 s'}")
