#!/usr/bin/env python3
"""Times a sample's way to a saved beam, in a live night on many lightly loaded workers.

Run it as `unshare --net bench/beam_lag.py`, so that it counts and drops only its own packets. Flags that aren't
listed here go to `kahn map`.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import time

from arrivals import Arrivals
from cluster import KAHN, Cluster, Json, cluster, digest, percentile
from observation import BEAM_BLOCK_BYTES, BLOCK_SECONDS, JOB
from scale import rates, report_store, totals

# Seconds in which connections are made and queues grow.
WARM_UP = 8
FRAMES_A_SECOND = 625
HOST = "127.0.0.1"


def lose_frames(stations: list[int]) -> None:
    """Keeps one frame a second of each of these stations from all listeners, by the fields of its VDIF header."""
    rules = ""
    for index, station in enumerate(stations):
        frame = index * FRAMES_A_SECOND // len(stations)
        fields = [int.from_bytes(number.to_bytes(2, "little"), "big") for number in (frame, station)]
        rules += f"meta l4proto udp @th,96,16 {fields[0]} @th,160,16 {fields[1]} drop;"
    table = f"table ip loss {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)


def describe(stages: list[Json]) -> str:
    """The mean and the longest seconds of each hop on a beam's way."""
    hops = [(it["stage"], it["written"]) for it in stages if "written" in it]
    hops += [hop for it in stages if it["stage"] == "beam_*" for hop in it.items() if hop[0] != "stage"]
    return ", ".join(f"{name} {it['mean_seconds']:.2f} ({it['longest_seconds']:.2f})" for name, it in hops)


def measure(workers: Cluster, seconds: float) -> None:
    beam = Arrivals(workers.store, JOB, "beam_0", BEAM_BLOCK_BYTES)
    first, last = round(WARM_UP / BLOCK_SECONDS), round((seconds - 2) / BLOCK_SECONDS)
    beam.wait_for(first)
    before, began = totals(workers), time.time()
    beam.wait_for((first + last) // 2)
    hops = workers.status(JOB).get("hops")
    beam.wait_for(last)
    print(f"a second: {rates(totals(workers) - before, time.time() - began)}")
    workers.call("wait", JOB)
    report_store(workers, seconds)
    status = workers.status(JOB)
    start = status.get("antennas_start") or status["origin"]
    lags = [beam.times[block] - start - (block + 1) * BLOCK_SECONDS for block in range(first, last)]
    if hops:
        print(describe(hops["stages"]))
    print(f"{len(workers.events(JOB, 'recovery'))} restarts; digest {digest(status)}")
    print(f"sample to saved beam: median {percentile(lags, 50):.2f} s, slowest 1% {percentile(lags, 99):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=110)
    parser.add_argument("--antennas", type=int, default=12)
    parser.add_argument("--seconds", type=float, default=40)
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--loss", action="store_true", help="every other antenna loses a frame a second")
    source.add_argument("--generators", action="store_true", help="paced generators take the senders' place")
    options, map_flags = parser.parse_known_args()
    sky = [f"--antennas={options.antennas}", f"--seconds={options.seconds}", "--beams=32"]
    submit = ["observe", *sky, "--submit", f"--workers={options.workers}", "--no-balancing"]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # With less than 1 GiB each, they write to sockets and not to shared memory.
    with cluster(0, memory="1000MiB") as workers:
        for port in range(7400, 7401 + options.workers):
            workers.flags = [f"--listen={HOST}:{port}", f"--disk={workers.folder}/{port}", "--disk-size=1GB"]
            workers.start_worker()
        time.sleep(4)
        if options.generators:
            workers.call(*submit, "--pace=1")
            measure(workers, options.seconds)
            return
        routes = json.loads(workers.call("map", sky[0], "--senders", HOST, "--json", *map_flags))["routes"]
        if options.loss:
            lose_frames([int(station) for station in routes][::2])
        sender = subprocess.Popen([KAHN, "observe", *sky, "--live", "--send", HOST, "--store", workers.store])
        try:
            workers.call(*submit, "--live")
            measure(workers, options.seconds)
        finally:
            sender.kill()
            sender.wait()


if __name__ == "__main__":
    main()
