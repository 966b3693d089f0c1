"""Antennas whose timestamps are wrong while their samples are those of the true time."""

from _leads_live import FPS, Sender, packet

HEADER = 32


class MistimedAntennas(Sender):
    """`error(station, second)` is a clock's error in seconds, and `misses(station, second, port)` drops a packet."""

    def __init__(self, cluster, routes, error, misses=lambda station, second, port: False):
        super().__init__(routes=routes, error=error, misses=misses)
        cluster.senders.append(self)

    def send(self, out, frame):
        for station, ports in self.routes.items():
            stamp = frame + self.error(station, frame / FPS) * FPS
            data = packet(station, stamp)[:HEADER] + packet(station, frame)[HEADER:]
            for port in ports:
                if not self.misses(station, frame / FPS, port):
                    out.sendto(data, ("127.0.0.1", port))
