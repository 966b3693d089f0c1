#!/usr/bin/env python3
"""Measures the runtime's own cost: chains of light stages on one worker, and a fan or a corner turn between several.
The shape `jobs` is many slow jobs at once.

Each chain or lane ends in a `zip` that reduces all its tokens to one word, which is checked.
"""

from __future__ import annotations

import argparse
import os
import struct
import sys
import time
from collections.abc import Iterable
from itertools import pairwise

from cluster import Cluster, Json, cluster, cpu_model

MASK, G = 2**64 - 1, 0x9E3779B97F4A7C15
STAGES = 10
# A fan's check covers one token in so many, since Python would take far longer than the job.
SAMPLED = 101
# A new worker first wins an election and times its kinds, which is no part of starting a job.
WARM_UP_SECONDS = 0.5


def mix(x: int) -> int:
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


def digest(values: Iterable[int], size: int) -> int:
    """What `zip` makes of fresh tokens with these values."""
    words, h = size // 8, 0
    for value in values:
        h = (mix((h + value) & MASK) + words * value + G * (words * (words - 1) // 2)) & MASK
    return h


def stage(kind: str, size: int) -> Json:
    """`add` changes a token in place, `map` and `zip` make a new one, and `filter` and `slice` pass all on."""
    params: Json = {"map": {"add": 1, "size": size}, "zip": {"size": size}, "filter": {"modulus": 3}}
    return {"kind": kind, **params.get(kind, {})}


def after_chain(kind: str, value: int, size: int) -> int:
    for _ in range(STAGES):
        value = digest([value], size) if kind == "zip" else value + (kind in ("add", "map"))
    return value


def chains(count: int, tokens: int, size: int, kind: str = "add") -> Json:
    processes: Json = {}
    channels = []
    for chain in range(count):
        stages: list[Json] = [{"kind": "count", "tokens": tokens, "size": size}]
        stages += [stage(kind, size)] * STAGES + [{"kind": "zip", "counts": [tokens]}, {"kind": "sink"}]
        names = [f"{each['kind']}_{chain}_{index}" for index, each in enumerate(stages)]
        processes.update(zip(names, stages, strict=True))
        channels += [{"from": a, "to": b} for a, b in pairwise(names)]
    return {"name": "job", "processes": processes, "channels": channels}


def fan(ports: int, tokens: int, size: int) -> Json:
    """A `switch` sends each token to the next of its ports, and a `merge` in another group joins them again."""
    first, second = {"group": "first"}, {"group": "second"}
    processes = {
        "control": {"kind": "count", "tokens": tokens, **first},
        "count": {"kind": "count", "tokens": tokens, "size": size, **first},
        "switch": {"kind": "switch", **first},
        "merge": {"kind": "merge", **second},
        "filter": {"kind": "filter", "modulus": SAMPLED, "high": 1, **second},
        "zip": {"kind": "zip", "counts": [len(range(0, tokens, SAMPLED))], **second},
        "sink": {"kind": "sink", **second},
    }
    joins = [
        ("control", "switch.0"),
        ("count", "switch.1"),
        ("merge", "filter"),
        ("filter", "zip"),
        ("zip", "sink"),
    ]
    joins += [(f"switch.{port}", f"merge.{port}") for port in range(ports)]
    return {"name": "job", "processes": processes, "channels": [{"from": a, "to": b} for a, b in joins]}


def corner_turn(workers: int, tokens: int, size: int) -> Json:
    """Every worker sends `tokens` to each of the others."""
    processes: Json = {}
    channels = []
    for a in range(workers):
        group = {"group": str(a)}
        processes[f"count_{a}"] = {"kind": "count", "tokens": tokens, "size": size, **group}
        processes[f"fork_{a}"] = {"kind": "fork", **group}
        channels.append({"from": f"count_{a}", "to": f"fork_{a}"})
        for port, b in enumerate(b for b in range(workers) if b != a):
            processes[f"zip_{a}_{b}"] = {"kind": "zip", "counts": [tokens], "group": str(b)}
            processes[f"sink_{a}_{b}"] = {"kind": "sink", "group": str(b)}
            channels += [
                {"from": f"fork_{a}.{port}", "to": f"zip_{a}_{b}"},
                {"from": f"zip_{a}_{b}", "to": f"sink_{a}_{b}"},
            ]
    return {"name": "job", "processes": processes, "channels": channels}


def run(workers: Cluster, network: Json, expected: int) -> tuple[float, float]:
    """Returns the seconds from submitting to running, and from then to the end."""
    time.sleep(WARM_UP_SECONDS)
    submitted = time.time()
    workers.submit(network)
    if workers.wait("job") != 0:
        sys.exit(f"the job did not finish: {workers.status('job')['cause']}")
    workers.call("export", "job", workers.folder / "out")
    if {file.read_bytes() for file in (workers.folder / "out").iterdir()} != {struct.pack("<Q", expected)}:
        sys.exit("a sink saved the wrong bytes")
    status = workers.status("job")
    return status["origin"] - submitted, status["stopped_at"] - status["origin"]


def slow_jobs(workers: Cluster, count: int) -> float:
    """Returns the cores that they take, once all are running."""
    processes = {"count": {"kind": "count", "rate": 100}, "sink": {"kind": "sink"}}
    for job in range(count):
        workers.submit(
            {"name": f"job_{job}", "processes": processes, "channels": [{"from": "count", "to": "sink"}]}
        )
    time.sleep(2)
    began, before = time.time(), sum(workers.cpu_seconds())
    time.sleep(5)
    cores = (sum(workers.cpu_seconds()) - before) / (time.time() - began)
    if workers.status(f"job_{count - 1}")["sinks"]["sink"]["saved_bytes"] < 5 * 100 * 8:
        sys.exit("a job fell behind")
    return cores


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=["chains", "fan", "turn", "jobs"])
    parser.add_argument("--chains", type=int, default=1500)
    parser.add_argument("--kind", choices=["add", "map", "filter", "slice", "zip"], default="add")
    parser.add_argument("--jobs", type=int, default=200, help="of 100 tokens a second each")
    parser.add_argument("--ports", type=int, default=4, help="of a fan")
    parser.add_argument("--size", type=int, default=4096, help="bytes in a token")
    parser.add_argument("--tokens", type=int, default=20_000, help="tokens in each chain or lane")
    parser.add_argument("--threads", type=int, default=16, help="threads for chains, or else workers")
    parser.add_argument("--pin", action="store_true", help="hold each worker of a turn to one core")
    options = parser.parse_args()
    tokens, size = options.tokens, options.size
    print(cpu_model())
    if options.shape == "chains":
        with cluster(1, options.threads, "8GiB") as workers:
            expected = digest((after_chain(options.kind, value, size) for value in range(tokens)), size)
            start, seconds = run(workers, chains(options.chains, tokens, size, options.kind), expected)
            cpu = sum(workers.cpu_seconds())
        hops = options.chains * STAGES * tokens / seconds
        print(f"started in {start:.3f} s, ran {seconds:.1f} s with {cpu:.1f} s of CPU")
        print(
            f"{hops * size / 1e9:.1f} GB/s, {hops / 1e6:.1f} M hops/s, {hops * seconds / cpu / 1e6:.1f} M a CPU-second"
        )
    elif options.shape == "jobs":
        with cluster(1, options.threads, "8GiB") as workers:
            print(f"{slow_jobs(workers, options.jobs):.2f} cores")
    elif options.shape == "fan":
        with cluster(options.threads) as workers:
            run(workers, fan(options.ports, tokens, size), digest(range(0, tokens, SAMPLED), size))
            cpu, kinds = sum(workers.cpu_seconds()), workers.status("job")["usage"]["kinds"]
        # A run of under a second reports no kinds.
        own = {name: 1e3 * kind["firings"] / max(1, kind["nanoseconds"]) for name, kind in kinds.items()}
        rates = ", ".join(f"{name} {own[name]:.1f}" for name in ("switch", "merge") if name in own)
        print(f"{tokens / cpu / 1e6:.1f} M tokens a CPU-second; M firings a second of their own: {rates}")
    else:
        cores = sorted(os.sched_getaffinity(0))
        with cluster(0) as workers:
            for index in range(options.threads):
                # Spread out, since neighbours may be two threads of one physical core.
                workers.start_worker(cores[index * len(cores) // options.threads] if options.pin else None)
            _, seconds = run(workers, corner_turn(options.threads, tokens, size), digest(range(tokens), size))
            cpu = sum(workers.cpu_seconds())
        sent = options.threads * (options.threads - 1) * tokens * size / 1e9
        print(f"ran {seconds:.1f} s: {sent / seconds:.1f} GB/s, {sent / cpu:.2f} GB per CPU-second")


if __name__ == "__main__":
    main()
