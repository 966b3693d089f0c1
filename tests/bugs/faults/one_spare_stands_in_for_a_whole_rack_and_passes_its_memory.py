"""Three racks of three workers listen to nine antennas of 5 MB/s, and the only spare is in a fourth. One rack dies.

Right: every worker stays under its `--memory`. With --control only one worker dies.
"""

from _listeners import *

RACK, STATIONS, SAMPLE_RATE, FRAME_BYTES, MEMORY = 3, 9, 2_500_000, 50_000, 64
SPARE = 3 * RACK


class WideAntennas(Sender):
    def send(self, out, frame):
        second, number = divmod(frame, FPS)
        for station, ports in self.routes.items():
            words = second - 946_684_800 + 5, number, (32 + FRAME_BYTES) // 8, 1 << 31 | 7 << 26 | station
            data = struct.pack("<4I16x", *words) + samples(station, frame) * (FRAME_BYTES // FRAME)
            for port in ports:
                out.sendto(data, ("127.0.0.1", port))


def peak(worker):
    """In MiB."""
    lines = Path(f"/proc/{worker.pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM")), 0)


with Cluster(SPARE + 1, start=False) as cluster:
    for n, flags in enumerate(cluster.flags):
        flags[:] = [
            "--memory",
            f"{MEMORY}MiB",
            "--antenna-memory",
            "32MiB",
            "--disk-size",
            "128MiB",
            "--domain",
            n // RACK,
        ]
    cluster.start(*range(SPARE + 1))
    cluster.await_workers(SPARE + 1)
    array = cluster.array_file(
        {n: [n % RACK + RACK * ((n // RACK + rank) % 3) for rank in range(3)] for n in range(STATIONS)}
    )
    array.write_text(array.read_text().replace(f"sample_rate = {RATE}", f"sample_rate = {SAMPLE_RATE}"))
    routes = json.loads(cluster.kahn("map", "--array", array, "--json").stdout)["routes"]
    ports = {int(n): [int(it.split(":")[1]) for it in route["listeners"]] for n, route in routes.items()}
    cluster.senders.append(WideAntennas(routes=ports))
    time.sleep(3)
    print("peaks before:", [peak(it) for it in cluster.workers.values()])
    cluster.kill(*range(1 if IS_CONTROL else RACK))
    comes_true(lambda: max(map(peak, cluster.workers.values())) > MEMORY + 8, 8)
    print("peaks after:", peaks := [peak(it) for it in cluster.workers.values()])
    verdict(
        max(peaks) > MEMORY and f"a worker of {MEMORY} MiB reached {max(peaks)} MiB", "all stayed under it"
    )
