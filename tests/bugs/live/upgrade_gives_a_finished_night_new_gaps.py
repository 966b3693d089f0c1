"""A night with no stated length finishes under df82f81, with no gap, since its sinks have had all that they take. The cluster is upgraded
between nights. The new workers go on with the finished job's streams, and log the upgrade's outage as its gaps.
Right: a finished job gets no `gap` event for a time long after its end, as when the same build is restarted.
$OLD is the binary of df82f81."""

import os
import sys
import time

import _live
from _live import SECOND, Cluster, spans, verdict

NEW = _live.KAHN


def trial(first):
    _live.KAHN = first
    with Cluster(3) as cluster:
        cluster.antennas(cluster.map({0: [0, 1, 2]}))
        time.sleep(2)
        start = int(time.time()) + 1
        cluster.submit("night", [0], start, take=2)
        assert cluster.reaches("night", "finished", 30)
        time.sleep(15)
        before, source = cluster.reported("night", 0), cluster.status("night")["live_sources"]["antenna_0"]
        cluster.kill(0, 1, 2)
        time.sleep(3)
        _live.KAHN = NEW
        cluster.kahn("init")
        cluster.start(0, 1, 2)
        time.sleep(15)
        new = sorted(set(cluster.reported("night", 0)) - set(before))
        after = cluster.status("night")["live_sources"]["antenna_0"]
        story = f"the job saved {len(cluster.saved('night', 0)) / SECOND} s; its new gap events are at: {spans(new)}; "
        story += f"its `gap_bytes` went from {source['gap_bytes']} to {after['gap_bytes']}"
        print(f"{'restarted' if first == NEW else 'upgraded'}: {story}", flush=True)
        return story if new else None


if trial(NEW):
    sys.exit(2)
verdict(trial(os.environ["OLD"]), "the finished job got no new gaps")
