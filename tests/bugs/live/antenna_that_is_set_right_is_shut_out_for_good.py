"""An antenna's clock is half a second slow, and is then set right. From then on all three listeners drop every one of its
frames as "ahead", for good, though it agrees with the other antennas and the date. It takes only that its packets come no
later than the others'. Right: its frames are saved again. The control, station 1, is 0.2 s slow."""

import socket
import sys
import threading
import time

from _live import FPS, Cluster, keep_time, packet, spans, until, verdict

BEHIND = {0: 50, 1: 20, 2: 0, 3: 0}
RIGHT_FROM, SECONDS = 3, 25


def send(ports, start, done):
    keep_time()
    with socket.socket(type=socket.SOCK_DGRAM) as out:
        frame = int(time.time() * FPS)
        while not done.is_set():
            frame += 1
            until((frame + 1) / FPS)
            for station, behind in BEHIND.items():
                data = packet(station, frame - behind * (frame < (start + RIGHT_FROM) * FPS))
                for port in ports:
                    out.sendto(data, ("127.0.0.1", port))


with Cluster(3) as cluster:
    cluster.map(dict.fromkeys(BEHIND, (0, 1, 2)), "--lateness", 1)
    # A clock that is slow from the start would be measured as a slow route.
    if "--unstated" not in sys.argv:
        cluster.kahn("map", "--route-delay", "0=0,1=0")
    start, done = int(time.time()) + 4, threading.Event()
    threading.Thread(target=send, args=(cluster.ports, start, done), daemon=True).start()
    cluster.submit("night", BEHIND, start, SECONDS)
    has_finished = cluster.reaches("night", "finished", SECONDS + 30)
    done.set()
    lost = {}
    for station in BEHIND:
        count, zeros, _ = cluster.judge("night", station, start)
        print(f"station {station}: {count} frames, with zeros at {spans(zeros)}")
        lost[station] = SECONDS * FPS - count + sum(frame >= (RIGHT_FROM + 3) * FPS for frame in zeros)
    print(cluster.status("night").get("cause"), {it["cause"] for it in cluster.events("night", "gap")[-2:]})
    if has_finished and (lost[1] and "--unstated" not in sys.argv or lost[2] or lost[3]):
        print("the control failed")
        sys.exit(2)
    verdict(lost[0] and f"{lost[0]} frames with the right time were not saved", "the antenna came back")
