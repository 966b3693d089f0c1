"""`stop` lets generators go on until the live input is used, also while a `repeat` has copies of it to write.

The zip before the repeat ends a moment after it has passed the last token on. In the control it ends at once.
"""

import subprocess

from _core import KAHN, Cluster, Net, verdict

COPIES = 100


def rounds(name, live_port):
    n = Net(name, capacity=64)
    n.c(n.p("input", "live"), f"stamp.{live_port}")
    n.c(n.p("seconds", "count", rate=0.3), f"stamp.{1 - live_port}")
    n.chain(
        n.p("stamp", "zip"), n.p("copies", "repeat", times=COPIES), n.p("pair", "zip"), n.p("out", "sink")
    )
    n.c(n.p("clock", "count", rate=10), "pair.1")
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=bytes(8), check=True)
    stop, status = cluster.kahn("stop", name), cluster.wait(name)
    saved = status["sinks"]["out"]["saved_bytes"] // 8
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    print(f"{name}: stop exits {stop.returncode}, {status['state']}, {saved} of {COPIES} rounds; {stalls}")
    return saved


with Cluster() as cluster:
    cluster.worker()
    assert rounds("control", 0) == COPIES, "the control failed"
    saved = rounds("trial", 1)
verdict(saved == COPIES, f"{saved} of the acknowledged token's {COPIES} copies are used")
