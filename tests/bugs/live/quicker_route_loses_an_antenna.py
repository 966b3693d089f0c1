"""An antenna's packets take half a second, well within `--lateness 1`, until they get a direct route. Its clock is right, and every
packet reaches all three listeners. The manual says that overtaken packets change nothing. But those of the new route are dropped as
"ahead", for the rest of the night. Right: no gap. The control, station 1, has a delay of 0.2 s that ends likewise."""

import socket
import sys
import time

from _live import FPS, Cluster, keep_time, packet, spans, until, verdict

DELAYS, REPAIRED_AT, SECONDS = {0: 0.5, 1: 0.2, 2: 0, 3: 0}, 3, 12

with Cluster(3) as cluster, socket.socket(type=socket.SOCK_DGRAM) as out:
    cluster.map(dict.fromkeys(DELAYS, (0, 1, 2)), "--lateness", 1)
    start = int(time.time()) + 5
    cluster.submit("night", DELAYS, start, SECONDS)
    arrivals = sorted(
        (frame + 1 + round(delay * FPS) * (frame < (start + REPAIRED_AT) * FPS), station, frame)
        for frame in range((start - 2) * FPS, (start + SECONDS + 3) * FPS)
        for station, delay in DELAYS.items()
    )
    keep_time()
    for moment, station, frame in arrivals:
        until(moment / FPS)
        for port in cluster.ports:
            out.sendto(packet(station, frame), ("127.0.0.1", port))
    cluster.reaches("night", "finished", 30)
    lost = {}
    for station in DELAYS:
        count, zeros, wrong = cluster.judge("night", station, start)
        print(f"station {station}: {count} frames, with zeros at {spans(zeros)}")
        lost[station] = SECONDS * FPS - count + len(zeros) + len(wrong)
    if lost[1] or lost[2] or lost[3]:
        print("the control failed")
        sys.exit(2)
    verdict(
        lost[0] and f"{lost[0]} frames that every listener heard in time were not saved", "there is no gap"
    )
