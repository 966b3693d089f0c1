"""`stop` lets generators go on until the live input is used, also if that goes round a loop before it leaves.

A generator tells a switch which tokens go round once more, behind 20 initial ones. In the control nobody stops the job.
"""

import subprocess

import numpy as np
from _core import KAHN, Cluster, Net, verdict

FED = [101, 102, 103, 104, 105, 106]


def is_saved_or_told(name, stops):
    n = Net(name)
    n.chain(n.p("input", "live"), n.p("entry", "gather"), n.p("route", "switch") + ".1")
    n.c(n.p("control", "count", rate=10, tokens=100), "route.0")
    n.c("route.0", "entry.1", initial=[0] * 20)
    n.c("route.1", n.p("out", "sink"))
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--store", cluster.store]
    subprocess.run(feed, input=np.array(FED, np.uint64).tobytes(), check=True)
    code = cluster.kahn("stop" if stops else "wait", name).returncode
    state = cluster.wait(name)["state"]
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    saved = np.frombuffer(cluster.kahn("cat", name, "out", text=False).stdout, np.uint64).tolist()
    live = sorted(value for value in saved if value)
    print(f"{name}: exit {code}, {state}; of {FED} it has saved {live}; {stalls}")
    return live == FED or any("passed over" in cause for cause in stalls)


with Cluster() as cluster:
    cluster.worker()
    cluster.worker()
    assert is_saved_or_told("control", False), "the control failed"
    is_right = is_saved_or_told("trial", True)
verdict(is_right, f"the acknowledged tokens are {'used' if is_right else 'dropped, with no event'}")
