"""A stop's event names only live input that is passed over, also if the job is restored after a merge has found its end.

All the input is saved before the stop. In the control no worker is killed.
"""

import subprocess
import time

import numpy as np
from _core import KAHN, Cluster, Net, verdict


def await_tokens(cluster, tokens):
    while cluster.status()["sinks"]["out"]["saved_bytes"] < 8 * tokens:
        time.sleep(0.2)


def false_causes(kills):
    n = Net()
    n.chain(n.p("input", "live"), n.p("sorted", "merge"), n.p("out", "sink"))
    n.c(n.p("clock", "count", rate=10, step=2), "sorted.1")
    with Cluster() as cluster:
        worker = cluster.worker()
        assert cluster.submit(n).returncode == 0
        fed = np.array([1, 3, 5], np.uint64).tobytes()
        subprocess.run([KAHN, "feed", "j", "input", "--store", cluster.store], input=fed, check=True)
        while cluster.status()["live_sources"]["input"]["trimmed"] < len(fed):
            time.sleep(0.2)
        await_tokens(cluster, 30)
        if kills:
            worker.kill()
            cluster.worker()
        await_tokens(cluster, cluster.status()["sinks"]["out"]["saved_bytes"] // 8 + 20)
        assert cluster.kahn("stop", "j").returncode == 0
        return [event["cause"] for event in cluster.events() if "passed over" in event.get("cause", "")]


assert not false_causes(False), "the control failed"
causes = false_causes(True)
verdict(not causes, f"with all live input saved, the stop says {causes}")
