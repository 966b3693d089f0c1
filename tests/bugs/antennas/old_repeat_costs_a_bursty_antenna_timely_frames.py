"""Antennas send in bursts of 0.1 s. Every 3 s the network delivers one exact repeat of a packet that is 4 s old.

Repeats cost nothing, so every frame must be saved. Control: the repeats are 1 s old.
"""

import functools
import operator

from _nights import *

SECONDS, BURST, AGE = 12, 10, 1 if IS_CONTROL else 4


class BurstyAntennas(Sender):
    def send(self, out, frame):
        frames = list(range(frame - BURST + 1, frame + 1)) if frame % BURST == 3 else []
        repeat = [frame - AGE * FPS] if frame % (3 * FPS) == 0 and frame > (self.origin + 1) * FPS else []
        for station, ports in self.routes.items():
            for number in frames + repeat * (station == 0):
                for port in ports:
                    out.sendto(packet(station, number), ("127.0.0.1", port))


with Cluster(3) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    start = int(time.time()) + 6
    cluster.senders.append(antennas := BurstyAntennas(routes=routes, origin=start))
    cluster.submit("night", routes, start, SECONDS)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.1, "the sender was late")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    verdict(lost and f"{len(lost)} frames that came on time are zeros: {spans(lost)}", "every frame is saved")
