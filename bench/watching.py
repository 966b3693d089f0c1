#!/usr/bin/env python3
"""Measures what watching costs a running observation.

A cost under 1% is lost in the noise of a run's speed, so this counts processor time: all of the server's,
and the leading thread's in spells with and without viewers. Nothing else in a cluster knows of viewers.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

from cluster import KAHN, Cluster, cluster, cpu_model, kahn, percentile

JOB = "observation"
POLL_SECONDS = 2
# A page asks for its figures less often than this.
POLLS_PER_FIGURES = 2


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--pace", type=float, default=0.2)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--viewers", type=int, default=10, help="pages that are open, besides one Prometheus")
    parser.add_argument("--spells", type=int, default=4, help="with viewers, and as many without")
    parser.add_argument("--seconds", type=int, default=10, help="of each spell")
    parser.add_argument("--port", type=int, default=7700)
    return parser.parse_args()


def first_thread_seconds(process: int) -> float:
    return int(Path(f"/proc/{process}/schedstat").read_text().split()[0]) / 1e9


def process_seconds(process: int) -> float:
    """Reads the clock that `clock_getcpuclockid` would give."""
    return time.clock_gettime(~process << 3 | 2)


def fetch(address: str) -> tuple[float, int]:
    """Returns how long the answer took, and its length."""
    start = time.monotonic()
    with urlopen(address) as answer:
        length = len(answer.read())
    return time.monotonic() - start, length


def view(options: argparse.Namespace) -> list[tuple[float, int]]:
    """Viewers poll as the page does, spread out in time, and one more scrapes the metrics."""
    address, polls = f"http://127.0.0.1:{options.port}", options.viewers * options.seconds // POLL_SECONDS
    with ThreadPoolExecutor(options.viewers + 1) as pool:
        others, answers = [pool.submit(fetch, f"{address}/metrics")], []
        for poll in range(polls):
            answers.append(pool.submit(fetch, f"{address}/api/view"))
            if poll % POLLS_PER_FIGURES == 0:
                others.append(pool.submit(fetch, f"{address}/api/figures?job={JOB}"))
            time.sleep(options.seconds / polls)
        for other in others:
            other.result()
        return [answer.result() for answer in answers]


def measure(options: argparse.Namespace, workers: Cluster, server: int) -> None:
    # A worker's first thread leads and beats. The leader's is by far the busiest.
    leader = max((worker.pid for worker in workers.workers), key=first_thread_seconds)

    def clocks() -> dict[str, float]:
        return {
            "elapsed": time.monotonic(),
            "workers": sum(workers.cpu_seconds()),
            "leader": first_thread_seconds(leader),
            "server": process_seconds(server),
        }

    spent = {name: defaultdict[str, float](float) for name in ["unwatched", "watched"]}
    answers = []
    for name in list(spent) * options.spells:
        before = clocks()
        if name == "watched":
            answers += view(options)
        else:
            time.sleep(options.seconds)
        for part, after in clocks().items():
            spent[name][part] += after - before[part]
    for name, times in spent.items():
        parts = (f"{part} {times[part] / times['elapsed']:.4f}" for part in ["workers", "leader", "server"])
        print(f"{name}, in cores: {', '.join(parts)}")
    delays = [1000 * seconds for seconds, _ in answers]
    print(
        f"an answer: {answers[-1][1] / 1000:.0f} kB; {percentile(delays, 50):.1f} ms, p99 {percentile(delays, 99):.0f} ms"
    )
    print(f"the server's peak memory: {peak_memory(server)}")


def peak_memory(process: int) -> str:
    return Path(f"/proc/{process}/status").read_text().partition("VmHWM:")[2].splitlines()[0].strip()


def main() -> None:
    options = arguments()
    print(cpu_model())
    sky = ["--antennas", options.antennas, "--pace", options.pace, "--seconds", 3600]
    with cluster(options.workers, 1, options.memory) as workers:
        workers.submit(json.loads(kahn("observe", "--print", *sky)))
        server = subprocess.Popen([KAHN, "watch", f"--store={workers.store}", f"--http={options.port}"])
        try:
            while workers.status(JOB)["state"] == "waiting":
                time.sleep(1)
            view(options)
            measure(options, workers, server.pid)
            print(
                f"the job is {workers.status(JOB)['state']}, after {len(workers.events(JOB, 'recovery'))} recoveries"
            )
        finally:
            server.kill()


if __name__ == "__main__":
    main()
