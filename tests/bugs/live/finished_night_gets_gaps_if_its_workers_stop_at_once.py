"""A night with no stated length finishes, since its sinks have had all that they take, and its workers are restarted at once. No holder
has yet noticed the end, so the outage is logged as the job's gaps. Right: a finished job gets no `gap` event for a time after its end.
The control is in `upgrade_gives_a_finished_night_new_gaps`, which waits before it restarts them."""

import time

from _live import Cluster, spans, verdict

with Cluster(3) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    time.sleep(2)
    cluster.submit("night", [0], int(time.time()) + 1, take=2)
    assert cluster.reaches("night", "finished", 30)
    cluster.kill(0, 1, 2)
    before = cluster.reported("night", 0)
    time.sleep(3)
    cluster.start(0, 1, 2)
    time.sleep(15)
    new = sorted(set(cluster.reported("night", 0)) - set(before))
verdict(new and f"the finished job got gaps at {spans(new)}", "the finished job got no new gaps")
