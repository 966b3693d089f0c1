"""Antennas whose timestamps are wrong while their samples are those of the true time."""

import socket
import threading
import time

from _leads_live import FPS, keep_time, packet, until

HEADER = 32


class MistimedAntennas(threading.Thread):
    """`error(station, second)` is a clock's error in seconds, and `misses(station, second, port)` drops a packet."""

    def __init__(self, cluster, routes, error, misses=lambda station, second, port: False):
        super().__init__(daemon=True)
        self.routes, self.error, self.misses, self.on = routes, error, misses, True
        cluster.senders.append(self)
        self.start()

    def run(self):
        keep_time()
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            frame = int(time.time() * FPS)
            while self.on:
                frame += 1
                until((frame + 1) / FPS)
                for station, ports in self.routes.items():
                    stamp = frame + self.error(station, frame / FPS) * FPS
                    data = packet(station, stamp)[:HEADER] + packet(station, frame)[HEADER:]
                    for port in ports:
                        if not self.misses(station, frame / FPS, port):
                            out.sendto(data, ("127.0.0.1", port))

    def stop(self):
        self.on = False
        self.join()
