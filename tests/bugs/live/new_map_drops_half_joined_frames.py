"""An antenna sends frames so short that listeners join them, and every other one comes 0.1 s late. The map's lateness is changed
meanwhile. Right: no sample is lost."""

import socket
import struct
import threading
import time

from _live import RATE, Cluster, keep_time, until, verdict

LENGTH, SECONDS = 80, 8
FRAMES = 2 * RATE // LENGTH


def send(ports, start):
    keep_time()
    frames = range((start - 1) * FRAMES, (start + SECONDS + 1) * FRAMES)
    with socket.socket(type=socket.SOCK_DGRAM) as out:
        for due, frame in sorted(((frame + 1) / FRAMES + frame % 2 * 0.1, frame) for frame in frames):
            until(due)
            second, number = divmod(frame, FRAMES)
            words = second - 946_684_800 + 5, number, (32 + LENGTH) // 8, 1 << 31 | 7 << 26
            for port in ports:
                out.sendto(struct.pack("<4I16x", *words) + bytes([150]) * LENGTH, ("127.0.0.1", port))


with Cluster(3) as cluster:
    ports, start = cluster.map({0: [0, 1, 2]}, "--lateness", 2)[0], int(time.time()) + 4
    sender = threading.Thread(target=send, args=(ports, start))
    sender.start()
    cluster.submit("night", [0], start, SECONDS)
    until(start + 1)
    cluster.map({0: [0, 1, 2]}, "--lateness", 1.9)
    sender.join()
    assert cluster.reaches("night", "finished", 40), "the job did not finish"
    zeros = cluster.saved("night", 0).count(0)
verdict(zeros and f"{zeros} bytes are zeros", "every sample was saved")
