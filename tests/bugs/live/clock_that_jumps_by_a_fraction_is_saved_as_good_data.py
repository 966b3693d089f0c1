"""An antenna's timestamps jump half a second back, and return 4 s later. The manual says that this makes a gap as long as the
fault. Its samples are saved half a second from their time instead, as good data, though the antenna was seen to give other
samples for times that it had sent already. Right: no frame is saved at a wrong time. The control, station 1, jumps by 2 s."""

import socket
import sys
import time

from _live import FPS, Cluster, keep_time, packet, spans, until, verdict

JUMPS, HEADER = {0: -50, 1: -200, 2: 0, 3: 0}, 32

with Cluster(3) as cluster, socket.socket(type=socket.SOCK_DGRAM) as out:
    cluster.map(dict.fromkeys(JUMPS, (0, 1, 2)))
    start = int(time.time()) + 4
    cluster.submit("night", JUMPS, start, 9)
    keep_time()
    for frame in range((start - 2) * FPS, (start + 11) * FPS):
        until((frame + 1) / FPS)
        for station, jump in JUMPS.items():
            stamp = frame + jump * (2 <= frame / FPS - start < 6)
            data = packet(station, stamp)[:HEADER] + packet(station, frame)[HEADER:]
            for port in cluster.ports:
                out.sendto(data, ("127.0.0.1", port))
    has_finished, wrong = cluster.reaches("night", "finished", 30), {}
    for station in JUMPS:
        _, zeros, wrong[station] = cluster.judge("night", station, start)
        print(f"station {station}: zeros at {spans(zeros)}, other samples at {spans(wrong[station])}")
    if not has_finished or wrong[1] or wrong[2] or wrong[3]:
        print("the control failed")
        sys.exit(2)
    verdict(wrong[0] and f"{len(wrong[0])} frames are saved at a wrong time", "no frame is misplaced")
