"""Two branches of a fork meet again, so each token comes twice, with one value. The quick one is a slice that has ended
before the job is mended."""

import time

import numpy as np
from _core import Net

TOKENS = 400


def network(name, amount):
    n = Net(name, capacity="4MiB")
    n.chain(n.p("numbers", "count", size=4096), n.p("stage", "add", amount=amount), n.p("split", "fork"))
    n.chain("split", n.p("first", "slice", take=TOKENS), n.p("quick", "map"), n.p("both", "gather"))
    n.chain(
        n.p("clock", "count", rate=40, tokens=TOKENS), n.p("paced", "switch"), n.p("slow", "map"), "both.1"
    )
    n.c("split.1", "paced.1")
    n.c("both", n.p("out", "sink"))
    return n


def mend(cluster, name, cancels):
    """Starts the job, and tries to mend it halfway."""
    assert cluster.submit(network(name, 0)).returncode == 0
    while cluster.status(name)["sinks"]["out"]["saved_bytes"] < TOKENS * 8:
        time.sleep(0.1)
    assert not cancels or cluster.kahn("cancel", name).returncode == 0
    return cluster.submit(network(name, 1_000_000), "--mend")


def unlike_pairs(cluster, name):
    assert cluster.wait(name)["state"] == "finished"
    values = np.frombuffer(cluster.kahn("cat", name, "out", text=False).stdout, np.uint64)
    unlike = [pair for pair in values.reshape(-1, 2).tolist() if pair[0] != pair[1]]
    print(f"{name}: {len(unlike)} of {len(values) // 2} pairs differ: {unlike[:3]}")
    return len(unlike)
