"""A stage feeds a fork with a fast and a slow sink. Once the fast one has ended, or is stuck behind a true deadlock, the job is
cancelled, and the stage is mended. Both sinks must get the same tokens, unless the mend is refused. That holds too if the sink
has ended under $OLD, the binary of df82f81. In the control the fast sink has saved as much, but goes on."""

import os
import time

import _core
import numpy as np
from _core import Cluster, Net, verdict

NEW = _core.KAHN


def network(name, ending, amount):
    n = Net(name)
    tokens = 100 if ending == "ended" else 1600
    n.chain(
        n.p("numbers", "count", tokens=tokens, rate=400),
        n.p("add", "add", amount=amount),
        n.p("both", "fork"),
    )
    if ending == "stuck":
        n.c("both.0", n.p("gate", "switch") + ".1")
        n.chain("gate", n.p("copy", "fork"), n.p("fast", "sink"))
        n.c("copy.1", n.p("none", "slice", skip=tokens))
        n.c("none", "gate.0", initial=[0] * 100)
    else:
        n.chain("both.0", n.p("copy", "map"), n.p("fast", "sink"))
    n.chain(
        n.p("clock", "count", tokens=min(tokens, 200), rate=60), n.p("pace", "switch"), n.p("slow", "sink")
    )
    n.c("both.1", "pace.1")
    return n


def differing(ending, first=NEW):
    _core.KAHN = first
    with Cluster() as cluster:
        worker = cluster.worker()
        assert cluster.submit(network("j", ending, 0)).returncode == 0
        while (fast := cluster.status()["sinks"]["fast"])["saved_bytes"] < 8 * 100 or (
            ending and not fast[ending]
        ):
            time.sleep(0.02)
        cluster.kahn("cancel", "j")
        if first != NEW:
            worker.terminate()
            worker.wait()
            _core.KAHN = NEW
            assert cluster.kahn("init").returncode == 0
            cluster.worker()
        if (mend := cluster.submit(network("j", ending, 1000), "--mend")).returncode:
            print(mend.stderr.strip())
            assert ending and ("has ended" in mend.stderr or "all its sinks have ended" in mend.stderr)
            return 0
        assert cluster.wait()["state"] == ("deadlocked" if ending == "stuck" else "finished")
        fast, slow = (
            np.frombuffer(cluster.kahn("cat", "j", it, text=False).stdout, "u8") for it in ("fast", "slow")
        )
    count = int((fast[: len(slow)] != slow[: len(fast)]).sum())
    print(f"{ending}: {count} of {len(fast)} tokens differ between the sinks")
    return count


assert not differing(None), "the control failed"
cases = [("ended", NEW), ("stuck", NEW), ("ended", os.environ["OLD"])]
# A checkpoint may come between the fast sink's end and the cancel.
wrong = [case for case in cases if any(differing(*case) for _ in range(3))]
verdict(not wrong, f"a fork's branches must get the same tokens across a mend; they do not in {wrong}")
