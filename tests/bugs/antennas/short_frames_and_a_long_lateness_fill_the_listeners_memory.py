"""Antennas send frames of 64 samples, the map has `--lateness 2`, and one packet is lost.

Only that packet may be a gap. Control: `--lateness 1`.
"""

from _nights import *

SECONDS, PER_SECOND, LENGTH = 14, 500, 128


class ShortFrames(Sender):
    def send(self, out, tick):
        for frame in range(tick * PER_SECOND // FPS, (tick + 1) * PER_SECOND // FPS):
            for station, ports in self.routes.items():
                data = packet(station, frame, samples(station, frame)[:LENGTH], PER_SECOND)
                for port in ports * ((station, frame) != self.lost):
                    out.sendto(data, ("127.0.0.1", port))


with Cluster(3, rate=PER_SECOND * LENGTH // 2) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(2)}, "--lateness", 1 if IS_CONTROL else 2)
    start = int(time.time()) + 5
    cluster.senders.append(antennas := ShortFrames(routes=routes, lost=(0, (start + 2) * PER_SECOND + 7)))
    cluster.submit("night", routes, start, SECONDS)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = []
    for station in routes:
        saved = cluster.output("night", station)
        for index in range(SECONDS * PER_SECOND):
            frame = start * PER_SECOND + index
            if (
                saved[index * LENGTH :][:LENGTH] != samples(station, frame)[:LENGTH]
                and (station, frame) != antennas.lost
            ):
                lost.append((station, index * FPS // PER_SECOND))
    for station in routes:
        print(f"station {station}: zeros within {spans(sorted({at for of, at in lost if of == station}))}")
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        lost and f"{len(lost)} frames that all three listeners heard on time are zeros",
        "only the lost packet is a gap",
    )
