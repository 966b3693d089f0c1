"""Two live inputs enter a loop that never drains: a paced switch sends every token round again, and a fork saves each lap.
`stop` must give up on it and end the job. In the control they are gathered first, and enter it at one place."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _core import KAHN, Cluster, Net, verdict


def stop(name):
    n = Net(name)
    n.p("first", "gather"), n.p("second", "gather")
    n.c(n.p("left", "live"), "first.0")
    n.c(n.p("right", "live"), "second.0" if name == "apart" else "first.1")
    n.c("first", "second.1")
    n.c(n.p("control", "count", rate=20, step=2), n.p("route", "switch"))
    n.c("second", "route.1")
    n.chain("route.0", n.p("split", "fork"), n.p("out", "sink"))
    n.c("route.1", n.p("rest", "sink"))
    n.c("split.1", "first.1" if name == "apart" else "second.0", initial=[0] * 10)
    assert cluster.submit(n).returncode == 0
    for source in "left", "right":
        feed = [KAHN, "feed", name, source, "--keep-open", "--store", cluster.store]
        subprocess.run(feed, input=bytes(24), check=True)
    while not cluster.status(name)["sinks"]["out"]["saved_bytes"]:
        time.sleep(0.1)
    began = time.time()
    try:
        cluster.stop_when_asked(name, timeout=45)
    except subprocess.TimeoutExpired:
        print(f"{name}: `stop` has not returned")
    status = cluster.status(name)
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    print(
        f"{name}: {status['state']}, {status['verdict']['health']} after {time.time() - began:.0f} s; {stalls}"
    )
    return status["state"] == "finished"


with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.worker()
    control, is_right = pool.map(stop, ["together", "apart"])
assert control, "the control failed"
verdict(is_right, "a stop must give up on a loop that never drains")
