"""Antennas whose VDIF headers state no rate (EDV 0) sample faster than the array file says.

The frames of each second that don't fit are dropped, and the rest are saved as if they filled that second: at wrong times,
with no gap and no event. Control: the antennas have the stated rate.
"""

import socket
import struct
import sys
import threading
import time

from _live import FPS, FRAME, OFFSET_BINARY, ZEROS, Cluster, keep_time, samples, until, verdict

SECONDS = 8


def send(routes, per_second, done):
    keep_time()
    with socket.socket(type=socket.SOCK_DGRAM) as out:
        frame = int(time.time() * per_second)
        while not done.is_set():
            frame += 1
            until((frame + 1) / per_second)
            second, number = divmod(frame, per_second)
            for station, ports in routes.items():
                words = second - 946_684_800 + 5, number, (32 + FRAME) // 8, 1 << 31 | 7 << 26 | station
                data = struct.pack("<4I16x", *words) + samples(station, frame).translate(OFFSET_BINARY)
                for port in ports:
                    out.sendto(data, ("127.0.0.1", port))


def trial(per_second):
    """Whether samples were saved, and whether anything told of trouble."""
    with Cluster(3) as cluster:
        routes, done = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}, "--lateness", 2), threading.Event()
        threading.Thread(target=send, args=(routes, per_second, done), daemon=True).start()
        start = int(time.time()) + 5
        cluster.submit("night", [0, 1], start, SECONDS)
        cluster.reaches("night", "finished failed", 30)
        time.sleep(5)
        done.set()
        status, saved = cluster.status("night"), cluster.saved("night", 0)
        frames = [saved[at : at + FRAME] for at in range(0, len(saved), FRAME)]
        kept, gaps = sum(frame != ZEROS for frame in frames), cluster.events("night", "gap")
        print(
            f"{per_second} frames a second: {status['state']}, {kept} of {SECONDS * per_second} frames saved, "
            f"{len(gaps)} gap events"
        )
        return kept, bool(gaps) or status["state"] != "finished"


if trial(FPS) != (SECONDS * FPS, False):
    print("the control failed")
    sys.exit(2)
kept, was_told = trial(FPS * 128 // 100)
verdict(
    kept
    and not was_told
    and "samples of another rate are saved as good data, and 22% are dropped with no event",
    "the other rate is noticed",
)
