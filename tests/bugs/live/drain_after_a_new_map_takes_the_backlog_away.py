"""One of three workers dies, so the other two only write an antenna's frames for 10 s. The antenna is mapped to three new
workers, and the old two are drained before it sends to those. Both drains exit 0 at once, and the 10 s become a gap.
Right: the drains wait or fail, or the frames are saved. Control: no drain."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, KAHN, Cluster, spans, until, verdict

LOST_AT, MAPPED_AT = 4, 14


def trial(drains):
    with Cluster(6, start=False) as cluster:
        cluster.start(0, 1, 2)
        cluster.await_workers(3)
        antennas, start = cluster.antennas(cluster.map({0: [0, 1, 2]})), int(time.time()) + 3
        cluster.submit("night", [0], start, 30)
        until(start + LOST_AT)
        cluster.kill(0)
        until(start + MAPPED_AT)
        cluster.start(3, 4, 5)
        cluster.await_workers(5)
        routes = cluster.map({0: [3, 4, 5]})
        time.sleep(3)
        for port in cluster.ports[1:3] if drains else []:
            cluster.spawn([KAHN, "drain", f"127.0.0.1:{port}"], "drain")
        time.sleep(4)
        antennas.routes = routes
        assert cluster.reaches("night", "finished", 60), cluster.status("night")
        _, zeros, wrong = cluster.judge("night", 0, start)
        assert not wrong
        return [frame for frame in zeros if frame < (MAPPED_AT - 1) * FPS]


with ThreadPoolExecutor() as pool:
    control, lost = pool.map(trial, [False, True])
if control:
    print(f"the control failed: {spans(control)}")
    sys.exit(2)
verdict(lost and f"frames that both drained workers had are gaps: {spans(lost)}", "the frames were saved")
