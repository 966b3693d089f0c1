"""Two nights finish, since their sinks have had all that they take, and the workers are restarted at once. No holder has yet noticed
the end. One night has no stated length, and the other has a longer one. Right: neither gets a `gap` event for the outage.
So it is if they finish under $OLD, the binary of df82f81, and the restart is an upgrade."""

import os
import time

import _live
from _live import Cluster, spans, verdict

NEW, LENGTHS = _live.KAHN, {"open": None, "long": 60}


def trial(first):
    _live.KAHN = first
    with Cluster(3) as cluster:
        cluster.antennas(cluster.map({0: [0, 1, 2]}))
        time.sleep(2)
        start = int(time.time()) + 1
        for name, seconds in LENGTHS.items():
            cluster.submit(name, [0], start, seconds, take=2)
        assert all(cluster.reaches(name, "finished", 30) for name in LENGTHS)
        cluster.kill(0, 1, 2)
        before = {name: set(cluster.reported(name, 0)) for name in LENGTHS}
        time.sleep(3)
        _live.KAHN = NEW
        cluster.start(0, 1, 2)
        time.sleep(15)
        for name in LENGTHS:
            new = set(cluster.reported(name, 0)) - before[name] - set(cluster.judge(name, 0, start)[1])
            if new:
                yield f"`{name}` got gaps at {spans(sorted(new))}{'' if first == NEW else ' after the upgrade'}"


verdict("; ".join([*trial(NEW), *trial(os.environ["OLD"])]), "the finished jobs got no new gaps")
