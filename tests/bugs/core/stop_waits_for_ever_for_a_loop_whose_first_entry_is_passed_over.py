"""Two merges each offer a live input to a loop that never drains: a paced switch sends every token round again. The loop's tokens
are smaller, so the live ones are never taken. `stop` must give up on them and end the job. In the control one merge has both."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _core import KAHN, Cluster, Net, verdict


def stop(name):
    n = Net(name)
    n.c(n.p("left", "live"), n.p("first", "merge"))
    n.c(n.p("right", "live"), "second.1" if name == "apart" else "first.2")
    n.c(n.p("control", "count", rate=20, step=2), n.p("route", "switch"))
    n.chain("first", n.p("second", "merge" if name == "apart" else "map"), "route.1")
    n.chain("route.0", n.p("split", "fork"), n.p("out", "sink"))
    n.c("route.1", n.p("rest", "sink"))
    n.c("split.1", "first.1", initial=[0] * 25)
    assert cluster.submit(n).returncode == 0
    for source in "left", "right":
        feed = [KAHN, "feed", name, source, "--keep-open", "--store", cluster.store]
        subprocess.run(feed, input=(7).to_bytes(8, "little") * 3, check=True)
    while not cluster.status(name)["sinks"]["out"]["saved_bytes"]:
        time.sleep(0.1)
    began = time.time()
    try:
        cluster.stop_when_asked(name, timeout=70)
    except subprocess.TimeoutExpired:
        print(f"{name}: `stop` has not returned")
    status = cluster.status(name)
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    print(f"{name}: {status['state']} after {time.time() - began:.0f} s; {stalls}")
    return status["state"] == "finished"


with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.worker()
    control, is_right = pool.map(stop, ["together", "apart"])
assert control, "the control failed"
verdict(is_right, "a stop must give up on live input that a loop passes over")
