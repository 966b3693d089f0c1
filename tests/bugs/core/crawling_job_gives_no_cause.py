"""A job saves one token for every 300 that go round its loop. Its machine then gets so crowded that it only crawls; with --control it does not.
Right: it does not stand still for 12 s with no cause, in its status or an event."""

import sys
import time
from contextlib import nullcontext

from _core import Cluster, verdict
from _crowded import crowded, round_trips

from _harness.waits import comes_true, until

with Cluster() as cluster:
    workers = [cluster.worker(), cluster.worker()]
    assert cluster.submit(round_trips(None, 300), "--workers", 2, "--no-balancing").returncode == 0
    until(lambda: cluster.saved("j"), 60, "the job saves")

    def saves_or_says_why():
        status = cluster.status()
        causes = [it.get("cause") for it in [status, status.get("stall") or {}, *cluster.events()[earlier:]]]
        causes += status["verdict"]["reasons"]
        return status["sinks"]["out"]["saved_bytes"] > saved or any(causes)

    with nullcontext() if "--control" in sys.argv else crowded(workers):
        # What was on its way to the store does not count, and the wait must begin with a token.
        time.sleep(3)
        saved = cluster.saved("j")
        comes_true(lambda: cluster.saved("j") > saved, 20)
        saved, earlier = cluster.saved("j"), len(cluster.events())
        is_right = comes_true(saves_or_says_why, 12)
verdict(is_right, "it saved, or gave a cause" if is_right else "it stood still for 12 s, and gave no cause")
