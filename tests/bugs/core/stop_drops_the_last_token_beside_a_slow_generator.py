"""`stop` lets a generator go on until the live input that it is joined to is used, or else says that it gave up.

A zip reads a live token, and then a clock's, which come 12 s apart. The control has the zip's ports swapped.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from _core import KAHN, Cluster, Net, verdict

TOKENS = 3


def stopped(name, live_port):
    n = Net(name)
    n.p("input", "live")
    n.p("clock", "count", rate=1 / 12)
    n.p("pair", "zip")
    n.p("out", "sink")
    n.c("input", f"pair.{live_port}")
    n.c("clock", f"pair.{1 - live_port}")
    n.c("pair", "out")
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=bytes(8 * TOKENS), check=True)
    stop = cluster.kahn("stop", name, timeout=80)
    status = cluster.wait(name, 80)
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    saved = status["sinks"]["out"]["saved_bytes"] // 8
    print(f"{name}: stop exits {stop.returncode}, {status['state']}, {saved} of {TOKENS} tokens; {stalls}")
    return saved, any("passed over" in cause for cause in stalls)


with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.worker()
    cluster.worker()
    (control, _), (saved, is_told) = pool.map(stopped, ["control", "trial"], [1, 0])
assert control == TOKENS, "the control failed"
told = "an" if is_told else "no"
verdict(
    saved == TOKENS or is_told,
    f"{saved} of {TOKENS} acknowledged tokens are used, and {told} event tells of a loss",
)
