#!/usr/bin/env python3
"""Measures how far a paced job with skewed traffic falls behind after `kill -9`, and for how long.

One stream is switched among branches by Zipf's law. Each makes large tokens, and saves one word for every few.
The lag is that of the hottest branch. Every saved byte is checked.
"""

from __future__ import annotations

import argparse
import sys
import time
from bisect import bisect
from itertools import accumulate, pairwise, repeat

from arrivals import Arrivals, fault_costs
from chains import MASK, G, mix
from cluster import Json, cluster, cpu_model
from skew import right_bytes

JOB = "skewed"
BRANCHES, STAGES, SIZE, TOKENS_PER_WORD = 64, 20, 16384, 64
WEIGHTS = [round(1e6 / rank) for rank in range(1, BRANCHES + 1)]


def network(rate: float, tokens: int) -> Json:
    source = {"kind": "random", "tokens": tokens, "rate": rate, "weights": WEIGHTS}
    processes: Json = {"source": source, "fork": {"kind": "fork"}, "switch": {"kind": "switch"}}
    links = [("source", "fork"), ("fork.0", "switch.0"), ("fork.1", "switch.1")]
    for branch in range(BRANCHES):
        stages: list[Json] = [{"kind": "map", "size": SIZE}, *repeat({"kind": "add"}, STAGES)]
        stages += [{"kind": "zip", "counts": [TOKENS_PER_WORD]}]
        names = [f"{stage['kind']}_{branch}_{index}" for index, stage in enumerate(stages)]
        processes.update(zip(names, stages, strict=True))
        processes[f"sink_{branch}"] = {"kind": "sink"}
        links += pairwise([f"switch.{branch}", *names, f"sink_{branch}"])
    return {"name": JOB, "processes": processes, "channels": [{"from": a, "to": b} for a, b in links]}


def last_tokens(tokens: int) -> list[list[int]]:
    """By branch: the index of the source's token that completes each saved word."""
    totals = list(accumulate(WEIGHTS))
    routed: list[list[int]] = [[] for _ in WEIGHTS]
    for index in range(tokens):
        routed[bisect(totals, mix(((index + 1) * G) & MASK) % totals[-1])].append(index)
    return [indexes[TOKENS_PER_WORD - 1 :: TOKENS_PER_WORD] for indexes in routed]


def top_rate(workers: int, tokens: int = 1_000_000) -> float:
    with cluster(workers, 1, "512MiB") as unpaced:
        unpaced.submit(network(1e9, tokens))
        unpaced.wait(JOB)
        status = unpaced.status(JOB)
    return tokens / float(status["stopped_at"] - status["origin"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--rate", type=float, default=50_000, help="tokens a second")
    parser.add_argument("--share", type=float, help="measure the top rate, and run at this part of it")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--victim", type=int, default=1, help="the worker to kill half-way; 0 leads")
    options = parser.parse_args()
    if options.share:
        options.rate = options.share * top_rate(options.workers)
        print(f"{options.rate:.0f} tokens a second")
    tokens = int(options.rate * options.seconds)
    words = last_tokens(tokens)
    print(f"{options.workers} workers and a spare on {cpu_model()}")
    with cluster(options.workers + 1, 1, "512MiB") as workers:
        workers.submit(network(options.rate, tokens), "--workers", options.workers)
        hottest = Arrivals(workers.store, JOB, "sink_0", 8)
        hottest.wait_for(len(words[0]) // 2)
        fault_at = time.time()
        workers.kill_worker(options.victim)
        if workers.wait(JOB) != 0:
            sys.exit(f"the job did not finish: {workers.status(JOB)['cause']}")
        origin = workers.status(JOB)["origin"]
        due = [origin + index / options.rate for index in words[0]]
        print(
            "the kill:",
            *fault_costs(list(zip(hottest.times, hottest.latencies(due), strict=True)), [fault_at]),
        )
        print(f"{len(workers.events(JOB, 'recovery'))} recoveries, {sum(workers.cpu_seconds()):.0f} s of CPU")
        workers.call("export", JOB, workers.folder / "out")
        for branch, indexes in enumerate(words):
            word = right_bytes(STAGES + branch, TOKENS_PER_WORD, SIZE)
            if (workers.folder / "out" / f"sink_{branch}.bin").read_bytes() != word * len(indexes):
                sys.exit(f"branch {branch} saved the wrong bytes")


if __name__ == "__main__":
    main()
