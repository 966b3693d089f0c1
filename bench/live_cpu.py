#!/usr/bin/env python3
"""Runs a live night and the same sky from paced generators, side by side, and compares the workers' CPU time.

The senders are in the client, and are not counted. Flags that aren't listed here go to `kahn observe`.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import KAHN, digest, kahn

# Seconds in which queues fill, and memory is first touched.
WARM_UP = 15
# For each thread: its name, nanoseconds on a core, and turns on a core.
Threads = dict[str, tuple[str, int, int]]


def workers_threads(client: int) -> Threads:
    threads = {}
    with contextlib.suppress(OSError):
        lists = Path(f"/proc/{client}/task").glob("*/children")
        for worker in [worker for file in lists for worker in file.read_text().split()]:
            for task in Path(f"/proc/{worker}/task").iterdir():
                running, _, turns = map(int, (task / "schedstat").read_text().split())
                threads[task.name] = ((task / "comm").read_text().strip(), running, turns)
    return threads


def night(folder: Path, flags: list[str], seconds: float) -> tuple[Threads, str]:
    """Returns what the workers' threads used for a second of sky, once their queues had filled, and the digest."""
    store = folder / "store"
    folder.mkdir()
    client = subprocess.Popen([KAHN, "observe", "--store", store, *flags], cwd=folder)
    time.sleep(WARM_UP)
    began = time.time()
    before = workers_threads(client.pid)
    after: Threads = {}
    # Up to the job's end, so that a job which is held up for a while is charged for all the same.
    while client.poll() is None:
        after |= workers_threads(client.pid)
        time.sleep(0.1)
    status = json.loads(kahn("status", "observation", "--store", store, "--json"))
    passed = (status.get("antennas_start") or status["origin"]) + seconds - began
    threads = {}
    for thread, (name, running, turns) in after.items():
        _, ran, had = before.get(thread, (name, 0, 0))
        threads[thread] = (name, round((running - ran) / passed), round((turns - had) / passed))
    if client.wait():
        raise SystemExit(client.returncode)
    return threads, digest(status)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--antennas", default=24)
    parser.add_argument("--seconds", type=float, default=35)
    parser.add_argument("--workers", default=4)
    options, flags = parser.parse_known_args()
    flags += [f"--{name}={value}" for name, value in vars(options).items()] + ["--threads=1"]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        modes = {"generators": ["--pace=1"], "live": ["--live"]}
        nights = dict(
            zip(
                modes,
                pool.map(lambda name: night(Path(folder, name), flags + modes[name], options.seconds), modes),
                strict=True,
            )
        )
    totals = []
    for mode, (threads, saved) in nights.items():
        cores, turns = Counter[str](), Counter[str]()
        for name, running, count in threads.values():
            cores[name] += running
            turns[name] += count
        totals.append(cores.total() / 1e9)
        print(f"{mode}: {totals[-1]:.3f} cores, digest {saved}")
        for name, running in cores.most_common():
            print(f"  {name:12}{running / 1e9:7.3f} cores{turns[name]:7} wakes a second")
    print(f"live over generators: {totals[1] / totals[0]:.2f}")


if __name__ == "__main__":
    main()
