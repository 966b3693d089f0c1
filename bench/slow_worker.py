#!/usr/bin/env python3
"""Slows or kills one worker of a paced observation in mid-run, and follows the lag of the saved beam.

A worker is slowed by stopping it for part of every 40 ms, as a CPU quota would.
"""

from __future__ import annotations

import argparse
import json
import signal
import subprocess
import threading
import time

from cluster import Cluster, cluster, kahn, percentile
from observation import JOB

PERIOD = 0.04
BEAM_BYTES_A_SECOND = 625_000


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--antennas", type=int, default=160)
    parser.add_argument("--pace", type=float, default=1)
    parser.add_argument("--share", type=float, default=0.25, help="of its time that the worker keeps")
    parser.add_argument("--kill", choices=["worker", "leader"], help="instead of slowing a worker")
    parser.add_argument("--after", type=float, default=20, help="seconds until the fault")
    parser.add_argument("--seconds", type=float, default=60, help="to follow it for after that")
    parser.add_argument("--no-balancing", action="store_true")
    return parser.parse_args()


def throttle(worker: subprocess.Popen[bytes], share: float, done: threading.Event) -> None:
    while not done.is_set():
        worker.send_signal(signal.SIGSTOP)
        time.sleep(PERIOD * (1 - share))
        worker.send_signal(signal.SIGCONT)
        time.sleep(PERIOD * share)


def lags(workers: Cluster, pace: float, seconds: float) -> list[tuple[float, float]]:
    """The time, and how far the saved beam was behind the clock."""
    seen, end = [], time.time() + seconds
    while (now := time.time()) < end:
        status = workers.status(JOB)
        if status["origin"]:
            saved = status["sinks"]["beam_0"]["saved_bytes"] / BEAM_BYTES_A_SECOND / pace
            seen.append((now, now - status["origin"] - saved))
        time.sleep(0.25)
    return seen


def busiest_follower(workers: Cluster) -> int:
    def ticks(index: int) -> int:
        with open(f"/proc/{workers.workers[index].pid}/stat") as stat:
            return sum(map(int, stat.read().rpartition(")")[2].split()[11:13]))

    return max(range(1, len(workers.workers)), key=ticks)


def main() -> None:
    options = arguments()
    flags = f"--antennas {options.antennas} --seconds 3600 --pace {options.pace}"
    network = json.loads(kahn("observe", "--print", *flags.split()))
    with cluster(1) as workers:
        # The first one leads.
        time.sleep(1)
        for _ in range(options.workers + options.spares - 1):
            workers.start_worker()
        time.sleep(2)
        workers.submit(network, "--workers", options.workers, *["--no-balancing"] * options.no_balancing)
        usual = percentile([lag for _, lag in lags(workers, options.pace, options.after)], 50)
        victim, began, done = busiest_follower(workers), time.time(), threading.Event()
        print(
            f"before the fault: {usual:.2f} s behind, on {sum(workers.cpu_seconds()) / options.after:.1f} cores"
        )
        if options.kill:
            workers.kill_worker(0 if options.kill == "leader" else victim)
        else:
            threading.Thread(target=throttle, args=(workers.workers[victim], options.share, done)).start()
        try:
            seen = lags(workers, options.pace, options.seconds)
        finally:
            done.set()
        late = [at - began for at, lag in seen if lag > usual + 1]
        print(
            f"at most {max(lag for _, lag in seen):.1f} s behind, and {seen[-1][1]:.1f} s at the end; "
            f"last over a second more than usual after {max(late, default=0):.1f} s"
        )
        for event in workers.events(JOB, "move") + workers.events(JOB, "recovery"):
            print(f"{event['time'] - began:+.1f} s: paused {event['paused_ms']:.0f} ms: {event['cause']}")


if __name__ == "__main__":
    main()
