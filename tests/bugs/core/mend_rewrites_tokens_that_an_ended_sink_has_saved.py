"""A stage feeds a fork with a fast and a slow sink. Once the fast one has ended, the job is cancelled, and the stage is mended.
Both sinks must get the same tokens, unless the mend is refused. In the control the fast sink has saved as much, but not ended."""

import time

import numpy as np
from _core import Cluster, Net, verdict


def network(name, tokens, amount):
    n = Net(name)
    n.chain(
        n.p("numbers", "count", tokens=tokens, rate=400),
        n.p("add", "add", amount=amount),
        n.p("both", "fork"),
    )
    n.chain("both.0", n.p("copy", "map"), n.p("fast", "sink"))
    n.chain(n.p("clock", "count", tokens=tokens, rate=60), n.p("pace", "switch"), n.p("slow", "sink"))
    n.c("both.1", "pace.1")
    return n


def differing(name, tokens):
    assert cluster.submit(network(name, tokens, 0)).returncode == 0
    while cluster.status(name)["sinks"]["fast"]["saved_bytes"] < 8 * 100:
        time.sleep(0.02)
    while tokens == 100 and not cluster.status(name)["sinks"]["fast"]["ended"]:
        time.sleep(0.02)
    cluster.kahn("cancel", name)
    if (mend := cluster.submit(network(name, tokens, 1000), "--mend")).returncode:
        print(mend.stderr.strip())
        return 0
    assert cluster.wait(name)["state"] == "finished"
    fast, slow = (
        np.frombuffer(cluster.kahn("cat", name, it, text=False).stdout, "u8") for it in ("fast", "slow")
    )
    print(f"{name}: {(fast != slow).sum()} of {len(fast)} tokens differ between the sinks")
    return int((fast != slow).sum())


with Cluster() as cluster:
    cluster.worker()
    assert not differing("control", 400), "the control failed"
    # A checkpoint may come between the fast sink's end and the cancel.
    is_wrong = any(differing(f"ended{attempt}", 100) for attempt in range(6))
verdict(not is_wrong, "a fork's branches must get the same tokens across a mend")
