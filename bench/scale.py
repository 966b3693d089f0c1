#!/usr/bin/env python3
"""Runs the full-size observation slowly on hundreds of workers, and counts what grows with their number.

One machine cannot keep up with the sky, so the figures are counts and CPU time for each block. Packets and
sockets are the whole network namespace's: run it in one of its own, with `unshare --net`. An address that
is not a loopback one, given to `--listen`, makes the workers use TLS.
"""

from __future__ import annotations

import argparse
import json
import os
import signal
import time
from collections import Counter
from pathlib import Path

from cluster import Cluster, Json, cluster, digest, kahn
from observation import BLOCK_SECONDS, JOB, report_growths

IDLE_SECONDS = 5


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--blocks", type=int, default=30)
    parser.add_argument("--integration", type=int, default=12)
    parser.add_argument("--pace", type=float, default=0.1)
    parser.add_argument("--listen", default="127.0.0.1")
    parser.add_argument("--fault", choices=["kill", "kill-leader", "freeze", "freeze-leader"])
    parser.add_argument("--patience", type=float, default=150, help="give up after this many seconds")
    parser.add_argument("--events", type=Path, help="write the job's events to this file")
    return parser.parse_args()


def tasks(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").glob("*"))


def schedule(pid: int) -> tuple[float, int]:
    """A worker's CPU seconds, and how often its live threads were given a core."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    turns = 0
    for task in tasks(pid):
        try:
            turns += int((task / "schedstat").read_text().split()[2])
        except (FileNotFoundError, ProcessLookupError):
            continue
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"), turns


def network_count(file: str, protocol: str, name: str) -> int:
    names, values = (
        line.split()
        for line in Path(f"/proc/net/{file}").read_text().splitlines()
        if line.startswith(protocol)
    )
    return int(values[names.index(name)])


def totals(workers: Cluster) -> Counter[str]:
    cpu, turns = map(sum, zip(*(schedule(worker.pid) for worker in workers.workers), strict=True))
    return Counter(
        {
            "CPU ms": round(cpu * 1000),
            "thread wake-ups": int(turns),
            "packets": network_count("snmp", "Tcp:", "OutSegs"),
            "packets with data": network_count("netstat", "TcpExt:", "TCPOrigDataSent"),
        }
    )


def leader_index(workers: Cluster) -> int:
    """The leader is the worker whose main thread has run longest."""
    main = [int(Path(f"/proc/{w.pid}/schedstat").read_text().split()[0]) for w in workers.workers]
    return main.index(max(main))


def rates(counts: Counter[str], units: float) -> str:
    return ", ".join(f"{count / units:,.1f} {name}" for name, count in counts.items())


def report_idle(workers: Cluster) -> None:
    leader = workers.workers[leader_index(workers)].pid
    before, led = totals(workers), schedule(leader)[0]
    time.sleep(IDLE_SECONDS)
    each = rates(totals(workers) - before, IDLE_SECONDS * len(workers.workers))
    resident = sorted(workers.memory_bytes("VmRSS"))
    print(
        f"idle, a worker a second: {each}; median {resident[len(resident) // 2] / 1e6:.1f} MB; "
        f"the leader {(schedule(leader)[0] - led) / IDLE_SECONDS:.1%} of a core"
    )


def inflict(workers: Cluster, fault: str) -> None:
    leader = leader_index(workers)
    victim = (
        leader if fault.endswith("leader") else (leader + len(workers.workers) // 2) % len(workers.workers)
    )
    if fault.startswith("kill"):
        workers.kill_worker(victim)
    else:
        workers.workers[victim].send_signal(signal.SIGSTOP)


def follow(workers: Cluster, options: argparse.Namespace) -> tuple[Json, float]:
    """Returns the job's last status, and when the fault came."""
    deadline, fault_at = time.time() + options.patience, 0.0
    while (status := workers.status(JOB))["stopped_at"] is None and time.time() < deadline:
        if options.fault and not fault_at and status["sinks"]["beam_0"]["saved_bytes"]:
            inflict(workers, options.fault)
            fault_at = time.time()
        time.sleep(0.5)
    return status, fault_at


def report_store(workers: Cluster, seconds: float) -> None:
    outputs = sum(path.is_file() for path in Path(workers.store).glob("**/output/**/*"))
    records = max(int(record.name) for record in Path(workers.store).glob("**/records/*"))
    print(f"a second: {outputs / seconds:.0f} puts of output, {records / seconds:.0f} log records")


def main() -> None:
    options = arguments()
    flags = f"--antennas {options.antennas} --seconds {options.blocks * BLOCK_SECONDS} --pace {options.pace}"
    network = json.loads(kahn("observe", "--print", "--integration", options.integration, *flags.split()))
    began, count = time.time(), options.workers + options.spares
    with cluster(count, flags=("--listen", f"{options.listen}:0")) as workers:
        time.sleep(3)
        print(f"{count} workers were started in {time.time() - began - 3:.1f} s")
        report_idle(workers)
        leader = workers.workers[leader_index(workers)].pid
        before, led, submitted = totals(workers), schedule(leader)[0], time.time()
        workers.submit(network, "--workers", options.workers)
        status, fault_at = follow(workers, options)
        seconds, spent = time.time() - submitted, totals(workers) - before
        print(
            f"{status['state']} after {seconds:.1f} s, of which {status['origin'] - submitted:.1f} to start"
        )
        print(f"a block: {rates(spent, options.blocks)}")
        print(f"{network_count('snmp', 'Tcp:', 'CurrEstab') // 2:,} connections")
        if not options.fault:
            print(f"the leader: {(schedule(leader)[0] - led) / seconds:.1%} of a core")
        if usage := status["usage"]:
            firings = sum(kind["nanoseconds"] for kind in usage["kinds"].values())
            print(
                f"the detector: {usage['detector_nanoseconds'] / 1e6 / spent['CPU ms']:.2%} of CPU and "
                f"{usage['detector_bytes'] / usage['token_bytes']:.3%} of bytes; "
                f"firings, by the clock: {firings / 1e6 / options.blocks:,.0f} ms a block"
            )
        report_store(workers, seconds)
        report_growths(workers.events(JOB, "grow"))
        stalls = workers.events(JOB, "stall")
        print(f"{len(stalls)} stalls", *(stall["cause"] for stall in stalls[:3]), sep="\n  ")
        for recovery in workers.events(JOB, "recovery"):
            since = f"{recovery['time'] - fault_at:.1f} s after the fault" if fault_at else "without a fault"
            print(f"running again {since}: {recovery['cause']}")
        if options.events:
            options.events.write_text(workers.call("events", JOB, "--json"))
        print(f"peak {max(workers.memory_bytes()) / 1e6:.0f} MB a worker; digest {digest(status)}")
        time.sleep(3)
        report_idle(workers)


if __name__ == "__main__":
    main()
