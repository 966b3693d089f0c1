"""`stop` lets generators go on until the live input that they are joined to is used, also within a loop.

Input enters a loop at one join, and meets a paced generator at the next. The control is the same network, with the
two joins' names swapped. In the last trials the loop has a second live source, which enters it at the other join.
"""

import subprocess

from _core import KAHN, Cluster, Net, verdict

TOKENS = 120


def saved_tokens(cluster, name, entry, join, side=None):
    n = Net(name)
    n.p("input", "live")
    n.p("clock", "count", rate=10)
    n.p(entry, "zip")
    n.p(join, "zip")
    n.p("split", "fork")
    n.p("out", "sink")
    n.chain("input", entry, join, "split", "out")
    n.c("clock", join + ".1")
    n.c("split.1", entry + ".1", initial=list(range(100)))
    if side:
        n.p(side, "live")
        n.c(side, join + ".2")
    assert cluster.submit(n).returncode == 0
    for source in filter(None, ["input", side]):
        feed = [KAHN, "feed", name, source, "--keep-open", "--store", cluster.store]
        subprocess.run(feed, input=bytes(8 * TOKENS), check=True)
    stop = cluster.kahn("stop", name)
    status = cluster.wait(name)
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    saved = status["sinks"]["out"]["saved_bytes"] // 8
    print(f"{name}: stop exits {stop.returncode}, {status['state']}, {saved} of {TOKENS} tokens; {stalls}")
    return saved


with Cluster() as cluster:
    cluster.worker()
    cluster.worker()
    assert saved_tokens(cluster, "control", "a", "b") == TOKENS, "the control failed"
    saved = min(saved_tokens(cluster, f"trial_{side}", "b", "a", side) for side in (None, "early", "late"))
verdict(saved == TOKENS, f"the stopped job has used {saved} of {TOKENS} acknowledged tokens")
