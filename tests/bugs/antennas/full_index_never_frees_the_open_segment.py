"""Workers of 64 MiB with large disks hear 100 narrow antennas, of 10,000 samples a second, for 35 s. No job keeps any sample.
Then a night of 8 s begins.

Old samples stay only until their room is needed, so every frame of the night must be saved.
Control: the disks are smaller, at 512 MiB in place of 20 GiB. They take under 50 MB in either case.
"""

from _nights import *

STATIONS, PER_SECOND, IDLE, SECONDS = range(100), 20, 35, 8


class NarrowAntennas(Sender):
    def send(self, out, tick):
        frame, rest = divmod(tick + 1, FPS // PER_SECOND)
        for station, ports in self.routes.items() if rest == 0 else ():
            data = packet(station, frame - 1, per_second=PER_SECOND)
            for port in ports:
                out.sendto(data, ("127.0.0.1", port))


with Cluster(3, "512MiB" if IS_CONTROL else "20GiB", rate=PER_SECOND * FRAME // 2) as cluster:
    require(shutil.disk_usage(cluster.dir).free > 10 << 30, "it needs a file system with 10 GiB free")
    cluster.flags = [flags + ["--memory", "64MiB"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS})
    cluster.senders.append(antennas := NarrowAntennas(routes=routes))
    time.sleep(IDLE)
    start = int(time.time()) + 3
    cluster.submit("night", [0], start, SECONDS)

    cluster.finishes("night", 45)
    require(antennas.worst_delay < 0.15, "the sender was late")
    saved, count = cluster.output("night", 0), SECONDS * PER_SECOND
    lost = sum(
        saved[index * FRAME :][:FRAME] != samples(0, start * PER_SECOND + index) for index in range(count)
    )
    print("a disk:", {path.name: path.stat().st_size for path in cluster.disks[0].glob("*.segment")})
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost and f"{lost} of the night's {count} frames are not saved, though no job kept any sample",
        "every frame is saved",
    )
