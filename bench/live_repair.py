#!/usr/bin/env python3
"""Has three workers hold six antennas with no job, and prints what that costs in CPU time and in traffic between them.

Run it as `unshare --net bench/live_repair.py`, so that it counts only its own packets.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import time
from pathlib import Path

from cluster import KAHN, cluster

ANTENNAS = 6
SKY_BYTES_A_SECOND = ANTENNAS * 5e6
DATAGRAM_BYTES = 8060
WARM_UP = 6


def counters(workers: list[int]) -> list[float]:
    """TCP's segments and bytes, and the workers' seconds and turns on a core."""
    text = Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()
    lines = [line.split() for line in text.splitlines()]
    rows = zip(lines[::2], lines[1::2], strict=True)
    counts = {
        names[0] + name: count for names, values in rows for name, count in zip(names, values, strict=True)
    }
    octets = int(counts["IpExt:OutOctets"]) - DATAGRAM_BYTES * int(counts["Udp:OutDatagrams"])
    tasks = [
        file.read_text().split() for pid in workers for file in Path(f"/proc/{pid}/task").glob("*/schedstat")
    ]
    return [
        int(counts["Tcp:OutSegs"]),
        octets,
        sum(int(it[0]) for it in tasks) / 1e9,
        sum(int(it[2]) for it in tasks),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=float, default=0, help="the chance that a listener misses a frame")
    parser.add_argument("--lateness", type=float, default=1)
    parser.add_argument("--listeners", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with cluster(0, memory="2GiB") as workers:
        for port in range(7400, 7403):
            disk = ["--disk", str(workers.folder / str(port)), "--disk-size", "400MB"]
            workers.flags = ["--listen", f"127.0.0.1:{port}", *disk]
            workers.start_worker()
        time.sleep(3)
        shape = ["--antennas", ANTENNAS, "--listeners", options.listeners, "--lateness", options.lateness]
        routes = json.loads(workers.call("map", *shape, "--senders", "127.0.0.1", "--json"))["routes"]
        faults = [f"--loss={options.loss}", f"--seconds={WARM_UP + options.seconds + 1}"]
        senders = [
            subprocess.Popen(
                [
                    KAHN,
                    "antenna-sim",
                    "--stations",
                    station,
                    "--seed",
                    station,
                    "--to",
                    ",".join(route["listeners"]),
                    *faults,
                ]
            )
            for station, route in routes.items()
        ]
        time.sleep(WARM_UP)
        before = counters([worker.pid for worker in workers.workers])
        time.sleep(options.seconds)
        after = counters([worker.pid for worker in workers.workers])
        for sender in senders:
            sender.wait()
    segments, octets, cores, turns = ((b - a) / options.seconds for a, b in zip(before, after, strict=True))
    print(
        f"a second: {segments:.0f} segments, {octets / 1e6:.2f} MB ({octets / SKY_BYTES_A_SECOND:.1%} of the sky), "
        f"{turns:.0f} wakes, {cores:.3f} cores"
    )


if __name__ == "__main__":
    main()
