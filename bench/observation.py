#!/usr/bin/env python3
"""Measures the key number: antenna MB/s per core, with checkpoints on and everything saved durably.

The time runs from the job's start to its end, and every core that the workers have is counted. Every run must
find the injected pulses, and runs of one seed must print the same digest, whatever their shape and faults.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import re
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from statistics import mean

import cpu_shares
from arrivals import Arrivals, fault_costs
from cluster import KAHN, Cluster, Json, cluster, cpu_model, digest, kahn, percentile

JOB = "observation"
BLOCK_BYTES = 512 * 1024
BLOCK_SECONDS = 262_144 / 2.5e6
BEAM_BLOCK_BYTES = 256 * 64 * 4
# The longest that a verdict takes. A pulse nearer the end than this may be cut off.
VERDICT_SECONDS = 6


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--packet-inputs", type=int)
    parser.add_argument("--blocks", type=int, default=6 * 96)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--pace", type=float, help="release samples at this many times real time, and report latencies"
    )
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--isa", help="the kernels' instruction set, such as avx2")
    parser.add_argument("--expect", help="the digest that the output must have")
    parser.add_argument("--profile", action="store_true", help="divide the CPU time with `perf`")
    parser.add_argument("--no-balancing", action="store_true")
    parser.add_argument("--kill", action="store_true", help="kill a worker half-way")
    parser.add_argument("--freeze", action="store_true", help="make a worker fall silent half-way")
    parser.add_argument("--fault-block", type=int, help="strike once the beams have this many blocks instead")
    parser.add_argument("--victim", type=int, help="strike the worker with this index; 0 leads")
    parser.add_argument(
        "--spares", type=int, default=0, help="start this many more workers than the job takes"
    )
    parser.add_argument("--growths", type=Path, help="write the run's growths to this file, for --given")
    parser.add_argument(
        "--given", type=Path, help="state the capacities in this file, and turn detection off"
    )
    return parser.parse_args()


def observe(options: argparse.Namespace, truth: Json, network: Json) -> tuple[float, str, list[Json]]:
    """Returns MB/s per core, the digest of the output, and the growths."""
    with cluster(options.workers + options.spares, options.threads, options.memory) as workers:
        flags = ["--no-balancing"] * options.no_balancing + ["--no-detection"] * bool(options.given)
        flags += ["--workers", str(options.workers)] * bool(options.spares)
        workers.submit(network, *flags)
        with cpu_shares.reported(workers) if options.profile else contextlib.nullcontext():
            has_fault = options.kill or options.freeze
            sinks = follow(workers, truth) if options.pace or has_fault else {}
            fault_at = fail_half_way(options, workers, sinks["beam_0"][0]) if has_fault else None
            if workers.wait(JOB) != 0:
                sys.exit(f"the job did not finish: {workers.status(JOB)['cause']}")
        status, growths = workers.status(JOB), workers.events(JOB, "grow")
        seconds = status["stopped_at"] - status["origin"]
        cores = options.workers * options.threads
        report_usage(status["usage"], *workers.cpu_seconds(), seconds * cores)
        each = (sum(workers.cpu_seconds(slice(index, index + 1))) for index in range(len(workers.workers)))
        print("workers' CPU, in %:", *sorted(round(100 * cpu / seconds / options.threads) for cpu in each))
        report_growths(growths)
        check_pulses(workers, truth)
        if options.pace:
            report_latencies(options, sinks, status["origin"], fault_at)
        for recovery in workers.events(JOB, "recovery"):
            since = f", {recovery['time'] - fault_at:.2f} s after the fault" if fault_at else ""
            print(f"recovery: all running again after a pause of {recovery['paused_ms']:.0f} ms{since}")
        for move in workers.events(JOB, "move"):
            print(
                f"move at {move['time'] - status['origin']:.0f} s, in {move['paused_ms']:.0f} ms: {move['cause']}"
            )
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


def follow(workers: Cluster, truth: Json) -> dict[str, tuple[Arrivals, int]]:
    """Follows three sinks, and gives the blocks in a record of each. A verdict also waits for 18 blocks or more."""
    antennas = len(truth["positions"])
    records = {
        "beam_0": (BEAM_BLOCK_BYTES, 1),
        "visibilities_0": (antennas * (antennas + 1) * 4, truth["integration_blocks"]),
        "verdicts": (1, 1),
    }
    return {
        sink: (Arrivals(workers.store, JOB, sink, size), blocks) for sink, (size, blocks) in records.items()
    }


def fail_half_way(options: argparse.Namespace, workers: Cluster, beam: Arrivals) -> float:
    beam.wait_for(options.fault_block or options.blocks // 2)
    fault_at, victim = time.time(), options.workers // 2 if options.victim is None else options.victim
    if options.freeze:
        workers.workers[victim].send_signal(signal.SIGSTOP)
    else:
        workers.kill_worker(victim)
    return fault_at


def report_latencies(
    options: argparse.Namespace, sinks: dict[str, tuple[Arrivals, int]], origin: float, fault_at: float | None
) -> None:
    """A record is due when its last sample is released."""
    for sink, (arrivals, blocks) in sinks.items():
        ends = range(blocks, options.blocks + blocks, blocks)
        due = [origin + min(end, options.blocks) * BLOCK_SECONDS / options.pace for end in ends]
        latencies = sorted(arrivals.latencies(due))
        slowest = latencies[len(latencies) * 99 // 100 :]
        print(
            f"sample to saved, {sink}: mean {mean(latencies):.2f} s, median {percentile(latencies, 50):.2f} s, "
            f"slowest 1% {mean(slowest):.2f} s, of {len(latencies)} records"
        )
        if fault_at and sink == "beam_0":
            lags = list(zip(arrivals.times, arrivals.latencies(due), strict=True))
            print("the fault:", *fault_costs(lags, [fault_at]))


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


def check_pulses(workers: Cluster, truth: Json) -> None:
    """Each injected pulse must be confirmed, and nothing else. Their verdicts are what makes the dump queues grow."""
    command = [KAHN, "cat", JOB, "candidates", "--store", workers.store]
    records = struct.iter_unpack(
        "<d16xH4xH", subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    )
    found = {at: blocks for at, blocks, confirmed in records if confirmed == 1}
    print("confirmed pulses:", ", ".join(f"{at:.1f} s (verdict after {n} blocks)" for at, n in found.items()))
    injected, last = (
        [pulse["time"] for pulse in truth["pulses"]],
        truth["blocks"] * BLOCK_SECONDS - VERDICT_SECONDS,
    )
    for these, those in ((injected, list(found)), (list(found), injected)):
        if any(at < last and all(abs(at - other) > BLOCK_SECONDS for other in those) for at in these):
            sys.exit(f"the injected pulses were at {injected} s")


def stages_of(channel: str) -> str:
    return re.sub(r"\d+", "", channel)


def with_capacities(network: Json, growths: list[Json]) -> Json:
    """Every channel is given the largest capacity that any between the same two stages reached."""
    largest: dict[str, int] = {}
    for growth in sorted(growths, key=lambda growth: growth["to"]):
        largest[stages_of(growth["channel"])] = growth["to"]
    capacities = (largest.get(stages_of(f"{each['from']}->{each['to']}")) for each in network["channels"])
    channels = [
        {**channel, "capacity": capacity} if capacity else channel
        for channel, capacity in zip(network["channels"], capacities, strict=True)
    ]
    return {**network, "channels": channels}


def main() -> None:
    options = arguments()
    flags = f"--antennas {options.antennas} --seconds {options.blocks * BLOCK_SECONDS} --seed {options.seed}"
    flags += f" --packet-inputs {options.packet_inputs}" if options.packet_inputs else ""
    pace = ["--pace", options.pace] if options.pace else []
    network = json.loads(kahn("observe", "--print", *flags.split(), *pace))
    truth = json.loads(kahn("observe", "--truth", *flags.split()))
    if options.isa:
        os.environ["KAHN_ISA"] = options.isa
    print(f"{options.workers} workers of {options.threads} threads and {options.memory} on {cpu_model()}")
    if options.given:
        network = with_capacities(network, json.loads(options.given.read_text()))
    speed, output, growths = observe(options, truth, network)
    if options.expect not in (None, output):
        sys.exit(f"the digest is {output}, not {options.expect}")
    if options.growths:
        options.growths.write_text(json.dumps(growths))
    print(f"digest {output}: {speed:.1f} MB/s per core")


if __name__ == "__main__":
    main()
