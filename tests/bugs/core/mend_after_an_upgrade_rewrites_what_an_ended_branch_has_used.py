"""A job is cancelled under $OLD, the binary of df82f81, after one branch of its fork has ended. It is then mended under $KAHN.
The mend must give both branches the same stream, or be refused. In the control, all is done under $KAHN."""

import os
import time

import _core
from _core import Cluster, verdict
from _ended_branch import TOKENS, network, unlike_pairs

NEW = _core.KAHN


def unlike(first):
    _core.KAHN = first
    with Cluster() as cluster:
        worker = cluster.worker()
        assert cluster.submit(network("j", 0)).returncode == 0
        while cluster.status()["sinks"]["out"]["saved_bytes"] < TOKENS * 8:
            time.sleep(0.1)
        assert cluster.kahn("cancel", "j").returncode == 0
        worker.terminate()
        worker.wait()
        _core.KAHN = NEW
        cluster.kahn("init")
        cluster.worker()
        if (mended := cluster.submit(network("j", 1_000_000), "--mend")).returncode:
            print(mended.stderr.strip())
            assert cluster.submit(network("j", 0)).returncode == 0
        return unlike_pairs(cluster, "j")


assert unlike(NEW) == 0, "the control failed"
count = unlike(os.environ["OLD"])
verdict(count == 0, f"{count} tokens came out of one fork with two values")
