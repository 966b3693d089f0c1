"""`stop` lets generators go on until the live input is used, and no longer, also after a restart.

Live tokens are gathered with an unpaced generator's, and then zipped with a clock. The stream ends and all of it is saved. Then the
worker is replaced, and the job is stopped. In the control the worker stays.
"""

import subprocess
import time

from _core import KAHN, Cluster, Net, verdict

FED = 5


def stops(restarts):
    with Cluster() as cluster:
        worker, n = cluster.worker(), Net()
        n.chain(n.p("input", "live"), n.p("both", "gather"), n.p("pair", "zip"), n.p("out", "sink"))
        n.c(n.p("filler", "count"), "both.1")
        n.c(n.p("clock", "count", rate=5), "pair.1")
        assert cluster.submit(n).returncode == 0
        subprocess.run(
            [KAHN, "feed", "j", "input", "--store", cluster.store], input=bytes(8 * FED), check=True
        )
        # By then there is a checkpoint.
        while cluster.status()["sinks"]["out"]["saved_bytes"] < 8 * 60:
            time.sleep(0.2)
        if restarts:
            worker.kill()
            cluster.worker()
        try:
            return cluster.kahn("stop", "j", timeout=45).returncode == 0
        except subprocess.TimeoutExpired:
            print([event["cause"] for event in cluster.events() if event["event"] == "stall"])
            return False


assert stops(False), "the control failed"
is_right = stops(True)
verdict(
    is_right, f"with all live input saved, `stop` {'returns' if is_right else 'has not returned in 45 s'}"
)
