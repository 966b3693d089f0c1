"""`stop` lets generators go on until the live input is used, also if a merge holds its last token.

Live tokens are merged with a clock's, by value, and then pass a switch that a second generator controls.
In the control the live input has one more token, so that the one before it is not the last.
"""

import subprocess

import numpy as np
from _core import KAHN, Cluster, Net, verdict

LAST = 61


def is_saved_or_told(name, values):
    n = Net(name)
    n.p("input", "live")
    n.p("clock", "count", rate=10, step=2)
    n.p("control", "count", rate=10)
    n.p("sorted", "merge")
    n.p("route", "switch")
    n.p("out", "sink")
    n.c("input", "sorted.0")
    n.c("clock", "sorted.1")
    n.c("control", "route.0")
    n.c("sorted", "route.1")
    n.c("route", "out")
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=np.array(values, np.uint64).tobytes(), check=True)
    stop = cluster.kahn("stop", name)
    state = cluster.wait(name)["state"]
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    saved = np.frombuffer(cluster.kahn("cat", name, "out", text=False).stdout, np.uint64).tolist()
    live = [value for value in saved if value % 2]
    print(f"{name}: stop exits {stop.returncode}, {state}; of {values} it has saved {live}; {stalls}")
    return LAST in live or any("passed over" in cause for cause in stalls)


with Cluster() as cluster:
    cluster.worker()
    cluster.worker()
    assert is_saved_or_told("control", [1, 3, LAST, LAST + 2]), "the control failed"
    is_right = is_saved_or_told("trial", [1, 3, LAST])
verdict(is_right, f"the last acknowledged token is {'used' if is_right else 'dropped, with no event'}")
