#!/usr/bin/env python3
"""Measures how much of an even load's throughput is kept when traffic is skewed, and its hot branches move.

One stream of random numbers is switched among many like branches. Each makes a large token of every number,
passes it through `add` stages and reduces all of them to one word, which is checked. The even load picks
branches alike. The skewed one picks them by Zipf's law, and ranks them afresh for each phase.
"""

from __future__ import annotations

import argparse
import random
import struct
import sys
from bisect import bisect
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import accumulate, pairwise, repeat

from chains import MASK, G, digest, mix
from cluster import Json, cluster, cpu_model

JOB = "skew"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--branches", type=int, default=256)
    parser.add_argument("--stages", type=int, default=50)
    parser.add_argument("--size", type=int, default=16384, help="bytes in a branch's token")
    parser.add_argument("--input-size", type=int, default=8, help="bytes in a token that is switched")
    parser.add_argument("--exponent", type=float, default=1.0, help="of Zipf's law")
    parser.add_argument("--phases", type=int, default=3)
    parser.add_argument("--tokens", type=int, default=4_000_000, help="in each phase")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", choices=["even", "skewed"], help="run just one of the two loads")
    parser.add_argument("--no-balancing", action="store_true")
    return parser.parse_args()


def sources(options: argparse.Namespace, exponent: float) -> list[Json]:
    """One for each phase."""
    shuffler = random.Random(options.seed)
    weights = [round(1e6 / rank**exponent) for rank in range(1, options.branches + 1)]
    source = {"kind": "random", "tokens": options.tokens, "size": options.input_size}
    return [
        {**source, "seed": shuffler.getrandbits(32), "weights": shuffler.sample(weights, len(weights))}
        for _ in range(options.phases)
    ]


def choices(source: Json) -> list[int]:
    """How often a `random` source picks each branch."""
    totals, seed = list(accumulate(source["weights"])), source["seed"]
    draws = (mix((seed + index * G) & MASK) % totals[-1] for index in range(1, source["tokens"] + 1))
    counts = Counter(bisect(totals, draw) for draw in draws)
    return [counts[branch] for branch in range(len(totals))]


def right_bytes(value: int, count: int, size: int) -> bytes:
    return struct.pack("<Q", digest(repeat(value, count), size)) if count else b""


def network(options: argparse.Namespace, phases: list[Json], counts: list[int]) -> Json:
    processes: Json = {f"phase_{index}": phase for index, phase in enumerate(phases)}
    links = [(name, f"phases.{port}") for port, name in enumerate(processes)]
    processes["phases"] = {"kind": "gather", "counts": [options.tokens] * len(phases)}
    processes |= {"fork": {"kind": "fork"}, "switch": {"kind": "switch"}}
    links += [("phases", "fork"), ("fork.0", "switch.0"), ("fork.1", "switch.1")]
    for branch, count in enumerate(counts):
        stages: list[Json] = [{"kind": "map", "size": options.size}, *repeat({"kind": "add"}, options.stages)]
        stages += [{"kind": "zip", "counts": [max(1, count)]}]
        names = [f"{stage['kind']}_{branch}_{index}" for index, stage in enumerate(stages)]
        processes.update(zip(names, stages, strict=True))
        processes[f"sink_{branch}"] = {"kind": "sink"}
        links += pairwise([f"switch.{branch}", *names, f"sink_{branch}"])
    return {"name": JOB, "processes": processes, "channels": [{"from": a, "to": b} for a, b in links]}


def run(options: argparse.Namespace, name: str, exponent: float) -> float:
    """Returns the seconds from the job's start to its end."""
    phases = sources(options, exponent)
    with ProcessPoolExecutor() as pool:
        counts = [sum(each) for each in zip(*pool.map(choices, phases), strict=True)]
        values = range(options.stages, options.stages + options.branches)
        answers = list(pool.map(right_bytes, values, counts, repeat(options.size)))
    with cluster(options.workers, options.threads, "4GiB") as workers:
        workers.submit(network(options, phases, counts), *["--no-balancing"] * options.no_balancing)
        if workers.wait(JOB) != 0:
            sys.exit(f"the job did not finish: {workers.status(JOB)['cause']}")
        status, moves, cpu = workers.status(JOB), workers.events(JOB, "move"), sum(workers.cpu_seconds())
        workers.call("export", JOB, workers.folder / "out")
        for branch, answer in enumerate(answers):
            if (workers.folder / "out" / f"sink_{branch}.bin").read_bytes() != answer:
                sys.exit(f"branch {branch} saved the wrong bytes")
    seconds: float = status["stopped_at"] - status["origin"]
    times = " ".join(f"{move['time'] - status['origin']:.1f} ({move['paused_ms']:.0f} ms)" for move in moves)
    speed = sum(counts) * options.stages * options.size / seconds / 1e9
    print(f"{name}: {seconds:.1f} s, {cpu:.0f} s of CPU, {speed:.0f} GB/s; moves at: {times or 'none'}")
    return seconds


def main() -> None:
    options = arguments()
    print(f"{options.workers} workers of {options.threads} threads on {cpu_model()}")
    loads = {"even": 0.0, "skewed": options.exponent}
    seconds = {name: run(options, name, loads[name]) for name in ([options.only] if options.only else loads)}
    if not options.only:
        print(f"{seconds['even'] / seconds['skewed']:.1%} of the even load's throughput")


if __name__ == "__main__":
    main()
