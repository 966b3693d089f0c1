#!/usr/bin/env python3
"""Measures what a wide, light job costs its leader, and how long a start, `status` and a replacement take.

Its chains are paced, so it has floors. Each begins on one worker and ends on another.
"""

from __future__ import annotations

import argparse
import signal
import time
from pathlib import Path

from cluster import Cluster, Json, cluster

JOB = "wide"
STAGES = 10
MEASURED_SECONDS = 10


def network(workers: int, processes: int) -> Json:
    chains = processes // STAGES
    kinds: list[Json] = [{"kind": "count", "rate": 2}, *[{"kind": "add"}] * (STAGES - 2), {"kind": "sink"}]

    def group(chain: int, stage: int) -> int:
        return (chain + (stage >= STAGES // 2) * (1 + chain // workers)) % workers

    return {
        "name": JOB,
        "capacity": 256,
        "processes": {
            f"s{stage}_{chain}": kind | {"group": str(group(chain, stage))}
            for chain in range(chains)
            for stage, kind in enumerate(kinds)
        },
        "channels": [
            {"from": f"s{stage}_{chain}", "to": f"s{stage + 1}_{chain}"}
            for chain in range(chains)
            for stage in range(STAGES - 1)
        ],
    }


def control_seconds(pid: int) -> float:
    """The CPU time of a worker's main thread, which is the one that leads."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def await_recoveries(workers: Cluster, count: int) -> Json:
    while len(recoveries := workers.events(JOB, "recovery")) < count:
        time.sleep(0.2)
    return recoveries[-1]


def time_status(workers: Cluster, when: str) -> None:
    times = []
    for _ in range(3):
        began = time.time()
        workers.status(JOB)
        times.append(f"{time.time() - began:.2f}")
    print(f"status, {when}:", *times, "s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--spares", type=int, default=4)
    parser.add_argument("--processes", type=int, default=60_000)
    options = parser.parse_args()
    with cluster(0, memory="768MiB") as workers:
        workers.start_worker(is_apart=True)
        time.sleep(2)
        leader = workers.workers[0].pid
        for _ in range(options.workers + options.spares - 1):
            workers.start_worker()
        while workers.call("workers").count("\n") <= options.workers + options.spares:
            time.sleep(1)
        print(f"process {leader} leads", flush=True)
        described = network(options.workers, options.processes)
        submitted, led = time.time(), control_seconds(leader)
        workers.submit(described, "--workers", options.workers)
        while not (origin := workers.status(JOB)["origin"]):
            time.sleep(0.5)
        print(
            f"started in {origin - submitted:.1f} s; the leader has used {control_seconds(leader) - led:.1f} s"
        )
        for _ in range(2):
            led, (user, system) = control_seconds(leader), workers.cpu_seconds(slice(1))
            time.sleep(MEASURED_SECONDS)
            whole = sum(workers.cpu_seconds(slice(1))) - user - system
            print(
                f"the leader: {whole / MEASURED_SECONDS:.2f} cores, "
                f"of which its main thread {(control_seconds(leader) - led) / MEASURED_SECONDS:.2f}"
            )
        time_status(workers, "all well")
        for count, blow in enumerate([signal.SIGKILL, signal.SIGSTOP], 1):
            struck_at = time.time()
            workers.workers[count * options.workers // 3].send_signal(blow)
            time_status(workers, f"after {blow.name}")
            recovery = await_recoveries(workers, count)
            way = "a life" if recovery.get("replaced") else "a whole restart"
            print(f"{way}, {recovery['time'] - struck_at:.2f} s after {blow.name}: {recovery['cause']}")


if __name__ == "__main__":
    main()
