#!/usr/bin/env python3
"""Measures the deadlock detector on real worker processes, and checks every sink against `kahn reference`.

latency       how long a deadlock across 40 workers lasts, with idle and with saturated threads
backpressure  what the detector costs 15,000 processes that are always held back, and never deadlocked
episodes      how many detections, how much time and how much memory a whole backlog takes
"""

from __future__ import annotations

import argparse
import json
import os
import statistics
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass

import deadlock_networks as networks
from cluster import Cluster, Json, cluster, cpu_model, kahn, percentile
from deadlock_networks import KIB, MIB

RING = 40
# The length and checksum of each sink that has saved anything, in order of size.
Answer = list[tuple[int, int]]


@dataclass
class Outcome:
    seconds: float
    grows: list[Json]

    def stalls(self) -> list[float]:
        return [grow["stalled_ms"] for grow in self.grows if grow["reason"] != "predicted"]


def right_answer(on: Cluster, network: Json) -> Answer:
    """From one thread with unbounded queues."""
    file, folder = on.folder / "reference.json", on.folder / "reference"
    file.write_text(json.dumps(network))
    kahn("reference", file, folder)
    sinks = (name for name, process in network["processes"].items() if process["kind"] == "sink")
    saved = ((folder / f"{sink}.bin").read_bytes() for sink in sinks)
    return sorted((len(data), zlib.crc32(data)) for data in saved if data)


def finish(on: Cluster, right: Answer) -> Outcome:
    """Waits for the job, checks it and removes it."""
    code, status = on.wait("job"), on.status("job")
    if code != 0:
        raise SystemExit(f"the job is {status['state']}: {status['cause']}")
    sinks = status["sinks"].values()
    if sorted((sink["saved_bytes"], sink["crc32"]) for sink in sinks if sink["saved_bytes"]) != right:
        raise SystemExit("a sink differs from the reference")
    if on.events("job", "recovery"):
        raise SystemExit("a worker was given up, so the figures would mean nothing")
    outcome = Outcome(status["stopped_at"] - status["origin"], on.events("job", "grow"))
    on.call("rm", "job")
    return outcome


def run(on: Cluster, network: Json, right: Answer, *flags: str) -> Outcome:
    on.submit(network, *flags)
    return finish(on, right)


def report(name: str, figures: str) -> None:
    print(f"{name:<16}{figures}; load {os.getloadavg()[0]:.0f}", flush=True)


def latency(name: str, busy_token: int, options: argparse.Namespace) -> None:
    """Runs rings of full and of empty queues in turn, each as a new job, so that none is predicted."""
    shapes = [(50, True)] + 3 * [(4000, False)]
    stalls: list[float] = []
    with cluster(RING, memory="512MiB") as on:
        answers = [right_answer(on, networks.ring(RING, *shape)) for shape in shapes]
        while len(stalls) < options.samples:
            for shape, right in zip(shapes, answers, strict=True):
                stalls += run(on, networks.ring(RING, *shape, busy_token), right).stalls()
    p50, p99 = percentile(stalls, 50), percentile(stalls, 99)
    report(name, f"{len(stalls)} deadlocks: p50 {p50:.1f} ms, p99 {p99:.1f}, max {max(stalls):.1f}")


def outside(name: str, _: argparse.Namespace) -> None:
    """Times a deadlock without the detector's word for it: by what a job gains from starting big enough."""
    ring = networks.ring(RING, 250_000, full=False)
    sized = ring | {"capacity": 16 * MIB}
    with cluster(RING, memory="512MiB") as on:
        right = right_answer(on, ring)
        pairs = [(run(on, ring, right), run(on, sized, right, "--no-detection")) for _ in range(15)]
    gained = statistics.median((grown.seconds - given.seconds) / len(grown.grows) for grown, given in pairs)
    claimed = statistics.median(statistics.mean(grown.stalls()) for grown, _ in pairs)
    report(name, f"a deadlock adds {1000 * gained:.1f} ms to a job, and reports {claimed:.1f}")


def counters(on: Cluster) -> list[float]:
    usage = json.loads(on.call("workers", "--json"))["jobs"]["job"]
    detector_seconds = usage["detector_nanoseconds"] / 1e9
    return [
        time.monotonic(),
        sum(on.cpu_seconds()),
        detector_seconds,
        usage["detector_bytes"],
        usage["token_bytes"],
    ]


def backpressure(name: str, size: int, rate: float | None, tokens: int, options: argparse.Namespace) -> None:
    """Reads the counters a quarter and nine tenths of the way through, when every queue has long been full."""
    network = networks.mesh(options.workers, size, tokens, rate)
    with cluster(options.workers, memory="1GiB") as on:
        right = right_answer(on, network)
        on.submit(network, *(["--no-detection"] if options.no_detection else []))
        readings = []
        for part in (0.25, 0.9):
            while sum(sink["saved_bytes"] for sink in on.status("job")["sinks"].values()) < 8 * tokens * part:
                time.sleep(0.2)
            readings.append(counters(on))
        outcome = finish(on, right)
    if outcome.grows:
        raise SystemExit(f"{len(outcome.grows)} queues grew under plain backpressure")
    seconds, cpu, detector_cpu, probes, payload = (
        last - first for first, last in zip(*readings, strict=True)
    )
    report(
        name,
        f"CPU {detector_cpu / cpu:.2%} of {cpu / seconds:.2f} cores, bytes {probes / (probes + payload):.2%}"
        f" of {(probes + payload) / seconds / 1e6:.2f} MB/s, {outcome.seconds:.1f} s",
    )


def episode(name: str, network: Json, workers: int, memory: str, _: argparse.Namespace) -> None:
    with cluster(workers, memory=memory) as on:
        outcome, resident = run(on, network, right_answer(on, network)), max(on.memory_bytes())
    gained: dict[str, int] = {}
    for grow in outcome.grows:
        gained[grow["channel"]] = gained.get(grow["channel"], 0) + grow["to"] - grow["from"]
    stalls = outcome.stalls()
    report(
        name,
        f"{len(stalls)} detections, {len(outcome.grows) - len(stalls)} predicted, stalled {sum(stalls):.0f} ms"
        f" (longest {max(stalls):.0f}) of {outcome.seconds:.2f} s, grew {sum(gained.values()) / MIB:.1f} MiB, RSS {resident / MIB:.0f} MiB",
    )


Case = Callable[[str, argparse.Namespace], None]
GROUPS: dict[str, dict[str, Case]] = {
    "latency": {
        "idle": lambda name, options: latency(name, 0, options),
        "outside": outside,
        "short-firings": lambda name, options: latency(name, 64, options),
        "long-firings": lambda name, options: latency(name, 32 * MIB, options),
    },
    "backpressure": {
        "small-slow": lambda name, options: backpressure(name, 8, 5, 75, options),
        "small-fast": lambda name, options: backpressure(name, 8, None, 1500, options),
        "large-slow": lambda name, options: backpressure(name, 16 * KIB, 2, 30, options),
        "large-fast": lambda name, options: backpressure(name, 16 * KIB, None, 200, options),
    },
    "episodes": {
        "uneven-fork": lambda name, options: episode(name, networks.uneven_fork(), 1, "2GiB", options),
        "long-cycle": lambda name, options: episode(name, networks.long_cycle(), RING, "2GiB", options),
        "full-branch": lambda name, options: episode(name, networks.full_branch(), RING, "2GiB", options),
        "spread-backlog": lambda name, options: episode(
            name, networks.spread_backlog(), 8, "256MiB", options
        ),
        "like-queues": lambda name, options: episode(name, networks.like_queues(), 8, "2GiB", options),
        "beside-mesh": lambda name, options: episode(
            name, networks.mesh(16, 8, 50, 5, 4000), 16, "1GiB", options
        ),
        "expanding": lambda name, options: episode(name, networks.expanding_branch(), 1, "128MiB", options),
    },
}


def main() -> None:
    cases = {name: case for group in GROUPS.values() for name, case in group.items()}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"any of: {', '.join([*GROUPS, *cases])}")
    parser.add_argument("--samples", type=int, default=300, help="deadlocks for each latency figure")
    parser.add_argument("--workers", type=int, default=16, help="for backpressure")
    parser.add_argument("--no-detection", action="store_true", help="for backpressure, to compare")
    options = parser.parse_args()
    if unknown := set(options.names) - {*GROUPS, *cases}:
        parser.error(f"no benchmark is called {', '.join(unknown)}")
    print(f"{os.cpu_count()} cores of {cpu_model()}")
    for chosen in options.names or GROUPS:
        for name in GROUPS.get(chosen, [chosen]):
            cases[name](name, options)


if __name__ == "__main__":
    main()
