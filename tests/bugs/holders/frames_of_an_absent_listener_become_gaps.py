"""While one listener is paused, the other two miss the same frames. Those wait in its socket, and must be saved.
Once it is killed for good, frames that all miss must not hold the job up."""

import signal
import time

from _leads_live import *

with Cluster(4) as cluster:
    cluster.map({0: [0, 1, 2], 1: [3, 0, 1]})
    antennas = cluster.antennas({0: cluster.ports[:3], 1: [cluster.ports[n] for n in (3, 0, 1)]})
    start = int(time.time()) + 3
    only_its, nobodys = (range((start + at) * FPS, (start + at) * FPS + 20) for at in (4, 22))
    antennas.loses = lambda station, frame, port: (
        station == 0 and (frame in nobodys or frame in only_its and port != cluster.ports[2])
    )
    cluster.submit("night", [0], start, 24)
    until(start + 3.7)
    cluster.signal(signal.SIGSTOP, 2)
    until(start + 17)
    cluster.signal(signal.SIGCONT, 2)
    until(start + 21.5)
    while cluster.saved_seconds("night") < 5 and time.time() < start + 60:
        time.sleep(0.2)
    cluster.kill(2)
    if not cluster.reaches("night", "finished", 60):
        verdict(f"the job waits for a dead listener: {cluster.status('night').get('cause')}", "")
    _, zeros, wrong = cluster.judge("night", 0, start)
    lost = [frame for frame in zeros + wrong if start * FPS + frame not in nobodys]
    verdict(lost and f"frames that a listener had are lost: {spans(lost)}", "only what nobody heard is a gap")
