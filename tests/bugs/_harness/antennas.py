"""Antennas whose every frame can be verified."""

import contextlib
import hashlib
import os
import socket
import struct
import threading
import time

from .waits import sleep_until

FRAME = 1000  # bytes: 500 complex samples
FPS = 100
RATE = FRAME // 2 * FPS
SECOND = FRAME * FPS
ZEROS = bytes(FRAME)
OFFSET_BINARY = bytes((code + 128) % 256 for code in range(256))


def samples(station, frame):
    """What a station says in a frame, counted from the Unix epoch."""
    return hashlib.shake_128(b"%d/%d" % (station, frame)).digest(FRAME)


def packet(station, frame):
    second, number = divmod(frame, FPS)
    words = second - 946_684_800 + 5, number, (32 + FRAME) // 8, 1 << 31 | 7 << 26 | station
    return struct.pack("<4I16x", *words) + samples(station, frame).translate(OFFSET_BINARY)


def keep_time():
    """Lets this thread run ahead of all ordinary ones, as if it had a machine of its own. That takes root."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(1))


class Antennas(threading.Thread):
    """Sends in real time. `routes` maps a station to its ports, and may be changed meanwhile."""

    def __init__(self, routes):
        super().__init__(daemon=True)
        self.routes, self.ahead, self.on = dict(routes), {}, True
        self.loses = lambda station, frame, port: False
        self.sent = {}  # (station, frame) -> ports
        self.worst_delay = 0
        self.start()

    def run(self):
        keep_time()
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            frame = int(time.time() * FPS)
            while self.on:
                frame += 1
                sleep_until((frame + 1) / FPS)
                self.worst_delay = max(self.worst_delay, time.time() - (frame + 1) / FPS)
                for station, ports in list(self.routes.items()):
                    stamp = frame + self.ahead.get(station, 0) * FPS
                    ports = [port for port in ports if not self.loses(station, frame, port)]
                    data = packet(station, stamp)
                    for port in ports:
                        out.sendto(data, ("127.0.0.1", port))
                    if ports:
                        self.sent[station, stamp] = ports

    def stop(self):
        self.on = False
        self.join()


def spans(frames):
    """Frames' numbers as seconds, such as '1.00-2.50 s'."""
    runs = []
    for frame in frames:
        if runs and runs[-1][1] == frame:
            runs[-1][1] += 1
        else:
            runs.append([frame, frame + 1])
    text = ", ".join(f"{low / FPS:.2f}-{high / FPS:.2f} s" for low, high in runs[:6])
    return (text + (f" and {len(runs) - 6} more" if len(runs) > 6 else "")) or "none"
