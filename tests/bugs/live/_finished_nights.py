"""Two nights finish under one binary, and their workers are restarted at once under $KAHN."""

import time

import _live
from _live import Cluster, spans

NEW, LENGTHS = _live.KAHN, {"open": None, "long": 60}


def new_gaps(first=NEW):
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
        cluster.kahn("init")
        cluster.start(0, 1, 2)
        time.sleep(15)
        for name in LENGTHS:
            new = set(cluster.reported(name, 0)) - before[name] - set(cluster.judge(name, 0, start)[1])
            if new:
                yield f"`{name}` got gaps at {spans(sorted(new))}"
