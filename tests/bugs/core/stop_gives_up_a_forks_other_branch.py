"""`stop` gives up on a join that passes its live input over, but not on a zip that takes the same input from a fork.

The merge never wants the input, and its full queue holds the fork up until a growth. In the control that queue has room.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from _core import KAHN, Cluster, Net, verdict

FED = 220


def rounds(name, capacity):
    n = Net(name)
    n.chain(n.p("input", "live"), n.p("split", "fork"), n.p("pair", "zip"), n.p("pairs", "sink"))
    n.c(n.p("clock", "count", rate=4), "pair.1")
    n.c("split.1", n.p("sorted", "merge"), capacity=capacity)
    n.c(n.p("low", "count", rate=50), "sorted.1")
    n.c("sorted", n.p("out", "sink"))
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=b"\x7f" * 8 * FED, check=True)
    stop, status = cluster.kahn("stop", name, timeout=200), cluster.wait(name)
    saved = status["sinks"]["pairs"]["saved_bytes"] // 8
    causes = [event["cause"] for event in cluster.events(name) if "passed over" in event.get("cause", "")]
    print(f"{name}: stop exits {stop.returncode}, {status['state']}, {saved} of {FED} rounds; {causes}")
    return saved


with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.worker()
    cluster.worker()
    control, trial = pool.map(rounds, ["control", "trial"], [4096, 64])
assert control == FED, "the control failed"
verdict(trial == FED, f"the zip has used {trial} of {FED} acknowledged tokens")
