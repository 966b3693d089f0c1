"""The map allows packets to be 2 s late. One second of an antenna's frames comes 1.5 s late, among its timely ones, and
those pause for 0.1 s meanwhile. The late frames that come in the pause are dropped and saved as gaps, though an overtaken
packet should cost nothing. Control: the timely frames don't pause."""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, Cluster, keep_time, packet, spans, until, verdict

SECONDS = 10


def sent_at(station, frame, pauses):
    """In seconds from the start, from which the frame is counted too."""
    due = (frame + 1) / FPS
    if station == 1 and 4 < due <= 5:
        return due + 1.5
    if station == 1 and pauses and 5.7 < due <= 6.4:
        return (frame // 10 + 1) / 10
    return due


def trial(pauses):
    with Cluster(3) as cluster, socket.socket(type=socket.SOCK_DGRAM) as out:
        routes, start = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}, "--lateness", 2), int(time.time()) + 3
        cluster.submit("night", [0, 1], start, SECONDS)
        frames = range(-2 * FPS, (SECONDS + 3) * FPS)
        keep_time()
        for at, station, frame in sorted((sent_at(it, n, pauses), it, n) for it in routes for n in frames):
            until(start + at)
            for port in routes[station]:
                out.sendto(packet(station, start * FPS + frame), ("127.0.0.1", port))
        assert cluster.reaches("night", "finished", 30)
        _, zeros, wrong = cluster.judge("night", 1, start)
        assert not wrong
        return zeros


with ThreadPoolExecutor() as pool:
    control, lost = pool.map(trial, [False, True])
if control:
    print(f"the control failed: {spans(control)}")
    sys.exit(2)
verdict(lost and f"{len(lost)} frames that came in time are gaps: {spans(lost)}", "every frame was saved")
