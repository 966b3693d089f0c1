#!/usr/bin/env python3
"""Measures the key number: antenna MB/s per core, with checkpoints on and everything saved durably.

The time runs from the job's start to its end, and every core that the workers have is counted. Runs of
one seed must print the same digest, whatever their shape and faults.
"""

from __future__ import annotations

import argparse
import json
import struct
import subprocess
import sys
import time
from collections import Counter

from cluster import KAHN, Cluster, Json, cluster, cpu_model, digest, kahn, percentile

JOB = "observation"
BLOCK_BYTES = 512 * 1024
BLOCK_SECONDS = 262_144 / 2.5e6


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--blocks", type=int, default=6 * 96)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pace", type=float, help="release samples at this many times real time")
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--kill", action="store_true", help="kill a worker half-way")
    parser.add_argument(
        "--given",
        action="store_true",
        help="then run again with the final capacities given and detection off",
    )
    return parser.parse_args()


def blocks_done(workers: Cluster) -> int:
    """The `verdicts` sink saves a byte for each block."""
    return int(workers.status(JOB)["sinks"]["verdicts"]["saved_bytes"])


def kill_half_way(workers: Cluster, blocks: int) -> None:
    while blocks_done(workers) < blocks // 2:
        time.sleep(0.5)
    workers.kill_worker(len(workers.workers) // 2)


def observe(options: argparse.Namespace, network: Json, *flags: str) -> tuple[float, str, list[Json]]:
    """Returns MB/s per core, the digest of the output, and the growths."""
    with cluster(options.workers, options.threads, options.memory) as workers:
        workers.submit(network, *flags)
        if options.kill:
            kill_half_way(workers, options.blocks)
        if workers.wait(JOB) != 0:
            sys.exit(f"the job did not finish: {workers.status(JOB)['cause']}")
        status, growths = workers.status(JOB), workers.events(JOB, "grow")
        seconds = status["stopped_at"] - status["origin"]
        cores = options.workers * options.threads
        report_usage(status["usage"], *workers.cpu_seconds(), seconds * cores)
        report_growths(growths)
        report_sky(workers)
        for recovery in workers.events(JOB, "recovery"):
            print(f"recovery: all running again after {recovery['paused_ms']:.0f} ms")
        saved = sum(sink["saved_bytes"] for sink in status["sinks"].values())
        print(
            f"{len(network['processes'])} processes, {seconds:.1f} s, "
            f"{saved / 1e9:.2f} GB saved, {len(workers.events(JOB, 'stall'))} stalls, "
            f"peak {max(workers.memory_bytes()) / 2**30:.2f} GiB a worker"
        )
        return (
            options.antennas * options.blocks * BLOCK_BYTES / 1e6 / seconds / cores,
            digest(status),
            growths,
        )


def report_usage(usage: Json, user: float, system: float, core_seconds: float) -> None:
    kinds = Counter({name: kind["nanoseconds"] / 1e9 for name, kind in usage["kinds"].items()})
    shares = ", ".join(f"{name} {seconds / core_seconds:.1%}" for name, seconds in kinds.most_common(9))
    print(f"in firings, by the clock: {kinds.total() / core_seconds:.1%} ({shares})")
    print(
        f"CPU: user {user / core_seconds:.1%}, system {system / core_seconds:.1%}; detector "
        f"{usage['detector_nanoseconds'] / 1e9 / (user + system):.2%} of CPU and "
        f"{usage['detector_bytes'] / max(1, usage['token_bytes']):.3%} of bytes"
    )


def report_growths(growths: list[Json]) -> None:
    stalls = [growth["stalled_ms"] for growth in growths if growth["reason"] == "deadlock"]
    print(
        f"growths: {dict(Counter(growth['reason'] for growth in growths))}; deadlock stalls: "
        f"p50 {percentile(stalls, 50):.0f}, p99 {percentile(stalls, 99):.0f}, max {max(stalls, default=0):.0f} ms"
    )


def report_sky(workers: Cluster) -> None:
    """Shows that the run met what makes the dump queues grow."""
    command = [KAHN, "cat", JOB, "candidates", "--store", str(workers.store)]
    records = struct.iter_unpack(
        "<d16xH4xH", subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    )
    pulses = (f"{at:.1f} s (verdict after {blocks} blocks)" for at, blocks, confirmed in records if confirmed)
    print(f"confirmed pulses: {', '.join(pulses)}")


def with_capacities(network: Json, growths: list[Json]) -> Json:
    """Every channel that grew is given the largest capacity that any reached."""
    grown, largest = {growth["channel"] for growth in growths}, max(growth["to"] for growth in growths)
    channels = [
        {**channel, "capacity": largest} if f"{channel['from']}->{channel['to']}" in grown else channel
        for channel in network["channels"]
    ]
    return {**network, "channels": channels}


def main() -> None:
    options = arguments()
    flags = f"--antennas {options.antennas} --seconds {options.blocks * BLOCK_SECONDS} --seed {options.seed}"
    pace = ["--pace", options.pace] if options.pace else []
    network = json.loads(kahn("observe", "--print", *flags.split(), *pace))
    print(f"{options.workers} workers of {options.threads} threads and {options.memory} on {cpu_model()}")
    speed, output, growths = observe(options, network)
    if options.given:
        given, same, _ = observe(options, with_capacities(network, growths), "--no-detection")
        if same != output:
            sys.exit(f"the outputs differ: {output} and {same}")
        print(f"{speed / given:.1%} of the speed with capacities given and detection off")
    print(f"digest {output}: {speed:.1f} MB/s per core")


if __name__ == "__main__":
    main()
