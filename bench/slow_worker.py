#!/usr/bin/env python3
"""Slows, freezes, drains or kills workers of a job in mid-run, and follows the lag of its saved output.

A worker is slowed by stopping it for part of every 40 ms, as a CPU quota would. A drained one is started again.
With --live, run it as `unshare --net bench/slow_worker.py`, so that the antennas' ports are its own.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from itertools import pairwise

import skewed_recovery
from arrivals import Arrivals, fault_costs
from cluster import KAHN, Cluster, Json, cluster, kahn
from observation import BEAM_BLOCK_BYTES, BLOCK_SECONDS

JOB = "job"
PERIOD = 0.04
# Each standing backlog holds so many seconds of so many tokens a second.
BACKLOGS, BACKLOG_SECONDS, BACKLOG_RATE, BACKLOG_TOKEN, TOKENS_PER_WORD = 4, 5, 500, 16384, 50
# By sink: the bytes of a record, and when each is due after the job's start.
Dues = dict[str, tuple[int, list[float]]]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", help="of slow, freeze, drain, kill, leader and rolling")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--spares", type=int, default=2)
    parser.add_argument("--antennas", type=int, default=160)
    parser.add_argument("--pace", type=float, default=1, help="0 runs unpaced, and prints paces for lags")
    parser.add_argument("--live", action="store_true")
    parser.add_argument("--skewed", type=float, help="run hot keys at this rate, beside standing backlogs")
    parser.add_argument("--share", type=float, default=0.25, help="of its time that a slow worker keeps")
    parser.add_argument("--gap", type=float, default=20, help="seconds before each fault, and at the end")
    parser.add_argument("--port", type=int, default=7400, help="the first worker's")
    parser.add_argument("--no-balancing", action="store_true")
    return parser.parse_args()


def skewed(rate: float, seconds: int) -> tuple[Json, Dues]:
    network, tokens = skewed_recovery.network(rate, int(rate * seconds)), int(rate * seconds)
    dues = {"sink_0": (8, [index / rate for index in skewed_recovery.last_tokens(tokens)[0]])}
    for n in range(BACKLOGS):
        stages: Json = {
            "count": {"kind": "count", "size": BACKLOG_TOKEN, "rate": BACKLOG_RATE},
            "split": {"kind": "fork"},
            "late": {"kind": "slice", "skip": BACKLOG_SECONDS * BACKLOG_RATE},
            "join": {"kind": "zip", "counts": [TOKENS_PER_WORD] * 2},
            "out": {"kind": "sink"},
        }
        network["processes"] |= {f"{name}{n}": stage for name, stage in stages.items()}
        links = "count# split#", "split#.0 late#", "late# join#.0", "split#.1 join#.1", "join# out#"
        ends = (link.replace("#", str(n)).split() for link in links)
        network["channels"] += [{"from": writer, "to": reader} for writer, reader in ends]
        words = range(1, seconds * BACKLOG_RATE // TOKENS_PER_WORD)
        dues[f"out{n}"] = (8, [BACKLOG_SECONDS + word * TOKENS_PER_WORD / BACKLOG_RATE for word in words])
    return network | {"name": JOB}, dues


class Fleet:
    """A cluster's workers by address."""

    def __init__(self, workers: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = workers, options
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, address: str) -> None:
        disk = ["--disk", str(self.cluster.folder / address), "--disk-size", "4GB"] * self.options.live
        self.cluster.flags = ["--listen", address, *disk]
        self.cluster.start_worker()
        self.processes[address] = self.cluster.workers[-1]

    def listed(self) -> list[Json]:
        """Those that send most come first, since they have antennas."""
        listed = json.loads(self.cluster.call("workers", "--json"))["workers"]
        return sorted(listed, key=lambda it: -it["sent_bytes"] / max(1, it["counted_nanoseconds"]))

    def drain(self, address: str) -> None:
        began = time.time()
        self.cluster.call("drain", address)
        self.processes[address].wait()
        print(f"the drain of {address} took {time.time() - began:.1f} s")
        self.start(address)

    def strike(self, fault: str) -> None:
        """Returns once the next is due."""
        address = next(it["address"] for it in self.listed() if it["is_leader"] == (fault == "leader"))
        victim, end = self.processes[address], time.time() + self.options.gap
        match fault:
            case "slow":
                throttle(victim, self.options.share, end)
            case "freeze":
                victim.send_signal(signal.SIGSTOP)
                time.sleep(0.75 * self.options.gap)
                victim.send_signal(signal.SIGCONT)
            case "drain":
                self.drain(address)
            case "rolling":
                for address in self.processes:
                    self.drain(address)
                    time.sleep(2)
            case "kill" | "leader":
                victim.kill()
            case _:
                raise SystemExit(f"there is no fault `{fault}`")
        time.sleep(max(3, end - time.time()))


def throttle(worker: subprocess.Popen[bytes], share: float, end: float) -> None:
    while time.time() < end:
        worker.send_signal(signal.SIGSTOP)
        time.sleep(PERIOD * (1 - share))
        worker.send_signal(signal.SIGCONT)
        time.sleep(PERIOD * share)


@contextlib.contextmanager
def senders(workers: Cluster, options: argparse.Namespace, sky: list[str]) -> Iterator[None]:
    workers.call("map", "--antennas", options.antennas, "--senders", "127.0.0.1", "--spares", options.spares)
    with subprocess.Popen([KAHN, "observe", *sky, "--send", "127.0.0.1", "--store", workers.store]) as sender:
        try:
            yield
        finally:
            sender.kill()


def report(
    workers: Cluster, arrivals: dict[str, Arrivals], dues: Dues, times: list[float], faults: list[str]
) -> None:
    status = workers.status(JOB)
    origin = status.get("antennas_start") or status["origin"]
    for sink, (_, due) in dues.items():
        lags = [(at, at - origin - due) for at, due in zip(arrivals[sink].times, due, strict=False)]
        for fault, cost in zip(faults, fault_costs(lags, times[: len(faults)]), strict=True):
            print(f"{sink}, {fault}: {cost}")


def report_paces(saved: list[float], times: list[float], faults: list[str]) -> None:
    for name, (began, end) in zip(["before", *faults], pairwise(times), strict=True):
        pace = sum(began <= at < end for at in saved) * BLOCK_SECONDS / (end - began)
        print(f"{name}: {pace:.2f} times real time")


def main() -> None:
    options = arguments()
    faults, seconds = options.faults or ["slow"], 600
    timing = ["--live"] if options.live else ["--pace", str(options.pace)] * bool(options.pace)
    sky = ["--name", JOB, "--antennas", str(options.antennas), "--seconds", str(100 * seconds), *timing]
    if options.skewed:
        network, dues = skewed(options.skewed, seconds // 4)
    else:
        network, blocks = json.loads(kahn("observe", "--print", *sky)), range(1, 10 * seconds)
        dues = {"beam_0": (BEAM_BLOCK_BYTES, [n * BLOCK_SECONDS / (options.pace or 1) for n in blocks])}
    if options.live:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with cluster(0) as workers, contextlib.ExitStack() as stack:
        fleet = Fleet(workers, options)
        for index in range(options.workers + options.spares):
            fleet.start(f"127.0.0.1:{options.port + index}")
        time.sleep(4)
        if options.live:
            stack.enter_context(senders(workers, options, sky))
        workers.submit(network, "--workers", options.workers, *["--no-balancing"] * options.no_balancing)
        arrivals = {sink: Arrivals(workers.store, JOB, sink, size) for sink, (size, _) in dues.items()}
        next(iter(arrivals.values())).wait_for(1)
        time.sleep(options.gap)
        loads = (it["busy_nanoseconds"] / max(1, it["counted_nanoseconds"]) for it in fleet.listed())
        print("the workers' time in firings:", *(f"{load:.2f}" for load in loads))
        times = [time.time()]
        for fault in faults:
            fleet.strike(fault)
            times.append(time.time())
        if options.pace:
            report(workers, arrivals, dues, times, faults)
        else:
            report_paces(arrivals["beam_0"].times, [times[0] - options.gap / 2, *times], faults)
        events = workers.events(JOB, "move") + workers.events(JOB, "recovery")
        for event in sorted(events, key=lambda event: event["time"]):
            how = "one seat" if event.get("replaced") else "restart"
            print(f"{event['time'] - times[0]:+.1f} s: {how}, {event['paused_ms']:.0f} ms: {event['cause']}")
        workers.call("cancel", JOB)


if __name__ == "__main__":
    main()
