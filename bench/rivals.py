#!/usr/bin/env python3
"""One run of a workload on the binary that KAHN names, for comparing ways to checkpoint and to roll back."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import re
import subprocess
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import observation
import skew
from arrivals import Arrivals
from cluster import KAHN, Cluster, Json, cluster, digest, kahn

ZIPPED = 16


def watch_checkpoints(workers: Cluster, sizes: dict[str, int]) -> None:
    """An object lives at least until the next checkpoint, a quarter of a second later."""
    while True:
        for folder in workers.store.glob("**/jobs/*/checkpoints"):
            while True:
                with contextlib.suppress(FileNotFoundError):
                    for name in os.listdir(folder):
                        if name not in sizes and re.fullmatch(r"\d+-\d+-\d+-\d+", name):
                            sizes[name] = (folder / name).stat().st_size
                time.sleep(0.05)
        time.sleep(0.05)


def written(pid: int) -> int:
    return int(re.findall(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.M)[0])


def workload(options: argparse.Namespace) -> tuple[Json, str, int, int]:
    """The network, a sink to follow, the size of its records, and how many are saved before the kill."""
    if options.work == "observation":
        seconds = options.blocks * observation.BLOCK_SECONDS
        network = json.loads(kahn("observe", "--print", "--antennas", options.antennas, "--seconds", seconds))
        return network, "beam_0", observation.BEAM_BLOCK_BYTES, 144
    shape = SimpleNamespace(
        branches=256, stages=50, size=16384, input_size=8, phases=4, tokens=options.tokens, seed=1
    )
    phases = skew.sources(shape, 1.0)
    shares = [phase["weights"][0] / sum(phase["weights"]) for phase in phases]
    before = (shares[0] + shares[1] + shares[2] / 2) * options.tokens / ZIPPED
    return skew.network(shape, phases, [ZIPPED] * shape.branches), "sink_0", 8, int(before)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", choices=["observation", "skew"])
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--blocks", type=int, default=240)
    parser.add_argument("--tokens", type=int, default=1_000_000)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--limit", type=float, default=150, help="seconds after which the run is given up")
    parser.add_argument("--kill", action="store_true")
    options = parser.parse_args()
    network, sink, record_bytes, before = workload(options)
    job, sizes = network["name"], {}
    os.environ["KAHN_LOG"] = "warn,kahn_core::leader::launch=info"
    with cluster(1, options.threads, options.memory) as workers:
        time.sleep(0.4)  # So the first worker leads, and the victim does not.
        for _ in range(options.workers - 1):
            workers.start_worker()
        workers.submit(network)
        threading.Thread(target=watch_checkpoints, args=(workers, sizes), daemon=True).start()
        arrivals, limit = Arrivals(workers, job, sink, record_bytes), time.time() + options.limit
        fault_at, dirtied = None, 0
        while arrivals.thread.is_alive() and time.time() < limit:
            if options.kill and not fault_at and len(arrivals.times) >= before:
                victim = options.workers // 2
                dirtied, fault_at = written(workers.workers[victim].pid), time.time()
                workers.kill_worker(victim)
            time.sleep(0.01)
        with contextlib.suppress(subprocess.TimeoutExpired):
            command = [KAHN, "wait", job, "--store", workers.store]
            subprocess.run(command, capture_output=True, timeout=max(0.1, limit - time.time()), check=False)
        status, recoveries = workers.status(job), workers.events(job, "recovery")
        saved = sum(each["saved_bytes"] for each in status["sinks"].values())
        dirtied += sum(written(worker.pid) for worker in workers.workers)
        peaks = workers.memory_bytes()
        line = (
            f"{status['state']} {(status.get('stopped_at') or time.time()) - status['origin']:.2f}s "
            f"cpu {sum(workers.cpu_seconds()):.0f} ckpt {sum(sizes.values()) / 1e6:.1f}MB"
            f"/{len({tuple(name.split('-')[:2]) for name in list(sizes)})} io {(dirtied - saved) / 1e6:.0f} "
            f"out {saved / 1e6:.0f} peak {max(peaks) >> 20}/{sum(peaks) // len(peaks) >> 20}MiB {digest(status)[:8]}"
        )
        if fault_at and recoveries:
            running = recoveries[0]["time"]
            fresh = next((at for at in arrivals.times if at > running), float("nan"))
            line += f" kill@{fault_at - status['origin']:.1f} run {running - fault_at:.2f} new {fresh - fault_at:.2f}"
        print(line, f"rec {len(recoveries)}", (status.get("cause") or "")[:80])
        workers.call("cancel", job)


if __name__ == "__main__":
    main()
