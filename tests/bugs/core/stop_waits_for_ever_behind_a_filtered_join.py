"""`stop` ends the generators once a join has taken none of its live input for 5 s while they went on.

A zip has one live token left, and waits for a filter that passes none of a clock's tokens. In the trial, the clock is
first merged with another live source, which has ended. In the control it is not.
"""

import subprocess

import numpy as np
from _core import KAHN, Cluster, Net, verdict


def stops(name, is_merged):
    n = Net(name)
    n.p("clock", "count", rate=100, step=2)
    n.p("odd", "filter", modulus=2, low=1)
    n.p("input", "live")
    n.p("pair", "zip")
    n.p("out", "sink")
    n.chain("clock", *[n.p("sorted", "merge")] if is_merged else [], "odd", "pair", "out")
    n.c("input", "pair.1")
    feeds = {"input": [7, 8, 9]}
    if is_merged:
        n.c(n.p("events", "live"), "sorted.1")
        feeds["events"] = [1, 3]
    assert cluster.submit(n).returncode == 0
    for source, values in feeds.items():
        feed = [KAHN, "feed", name, source, "--keep-open", "--store", cluster.store]
        subprocess.run(feed, input=np.array(values, np.uint64).tobytes(), check=True)
    try:
        cluster.stop_when_asked(name, timeout=40)
    except subprocess.TimeoutExpired:
        print(f"{name}: stop has not returned after 40 s")
    status = cluster.status(name)
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    print(f"{name}: {status['state']}, {status['verdict']['health']}; {stalls}")
    return status["state"] == "finished"


with Cluster() as cluster:
    cluster.worker()
    cluster.worker()
    assert stops("control", False), "the control failed"
    is_right = stops("trial", True)
verdict(is_right, "the job stops" if is_right else "the job never stops, and its generator goes on")
