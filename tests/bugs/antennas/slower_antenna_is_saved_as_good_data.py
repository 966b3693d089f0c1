"""One of three antennas samples at 80% of the map's rate, and its VDIF headers state no rate (EDV 0).

Its frames have the wrong rate, so none may be saved. Control: it has the map's rate.
"""

from _nights import *

SECONDS, ODD = 10, 2


class UnevenAntennas(Sender):
    def send(self, out, tick):
        for station, ports in self.routes.items():
            per_second = 80 if station == ODD and not IS_CONTROL else FPS
            for frame in range(tick * per_second // FPS, (tick + 1) * per_second // FPS):
                for port in ports:
                    out.sendto(packet(station, frame, per_second=per_second), ("127.0.0.1", port))


with Cluster(3) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    # The antennas are heard for some seconds before the night, so a listener has time to notice.
    start = int(time.time()) + 8
    cluster.senders.append(UnevenAntennas(routes=routes))
    cluster.submit("night", routes, start, SECONDS)

    require(cluster.finishes("night", 60), "the night did not finish")
    wrong = [frame for station in routes for frame in cluster.judge("night", station, start)[1]]
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        wrong
        and f"{len(wrong)} of {SECONDS * FPS} frames are samples of another rate, saved as good data at wrong times",
        "no frame of another rate is saved",
    )
