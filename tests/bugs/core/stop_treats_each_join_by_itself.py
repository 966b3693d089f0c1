"""A zip needs eight of a slow clock's tokens for each live one. Beside it, a merge hides a second source's input, which fills a row of queues.
Right: `stop` gives the merge up, with an event, but ends only once the zip has used all of its own."""

import subprocess

from _core import KAHN, Cluster, Net, verdict

ROUNDS = 3

n = Net(capacity=64)
n.chain(n.p("wanted", "live"), n.p("pair", "zip", counts=[1, 8]), n.p("pairs", "sink"))
n.c(n.p("slow", "count", rate=1), "pair.1")
n.chain(
    n.p("hidden", "live"),
    n.p("stage", "add"),
    n.p("sorted", "merge"),
    n.p("route", "zip"),
    n.p("out", "sink"),
)
n.c(n.p("low", "count", rate=200), "sorted.1")
n.c(n.p("other", "count", rate=100), "route.1")
with Cluster() as cluster:
    cluster.worker()
    cluster.worker()
    assert cluster.submit(n).returncode == 0
    for source, fed in ("wanted", bytes(8 * ROUNDS)), ("hidden", b"\x7f" * 8000):
        feed = [KAHN, "feed", "j", source, "--keep-open", "--store", cluster.store]
        subprocess.run(feed, input=fed, check=True)
    cluster.stop_when_asked("j", timeout=120)
    status = cluster.wait()
    causes = [event["cause"] for event in cluster.events() if "passed over" in event.get("cause", "")]
saved = status["sinks"]["pairs"]["saved_bytes"] // 8
verdict(
    status["state"] == "finished" and saved == ROUNDS and any("->sorted" in cause for cause in causes),
    f"the job is {status['state']}, with {saved} of {ROUNDS} rounds; {causes}",
)
