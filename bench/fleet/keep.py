"""Keeps a program running, as systemd would, and measures it and its machine from outside.

The report folder gets NAME.log, NAME.pid, NAME.cpu (the processor's model) and NAME.csv, whose counters only rise.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from cluster import cpu_model

COLUMNS = (
    "time,starts,cpu,resident_mib,peak_mib,machine_cpu,stolen_cpu,segments,resent,bytes_in,bytes_out,datagrams,"
    "idle_cpu,disk_wait,computing,sockets,disks,lanes_ready"
)
# What a worker's threads do, by their names. Lanes compute, and write to their own sockets.
DUTIES = {"io": "sockets", "listen": "sockets", "journal": "disks", "disk": "disks", "spill": "disks"}
TICKS = os.sysconf("SC_CLK_TCK")


def process_usage(pid: int) -> tuple[float, int, int]:
    """CPU seconds, and the present and peak resident size in MiB."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    status = dict(
        line.split()[:2] for line in Path(f"/proc/{pid}/status").read_text().splitlines() if "kB" in line
    )
    resident, peak = (int(status.get(field, 0)) >> 10 for field in ("VmRSS:", "VmHWM:"))
    return (int(stat[11]) + int(stat[12])) / TICKS, resident, peak


def machine_usage() -> tuple[float, float]:
    """The CPU seconds of everything on the machine, and those that its host withheld."""
    user, nice, system, _, _, interrupts, soft_interrupts, stolen = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    return (user + nice + system + interrupts + soft_interrupts) / TICKS, stolen / TICKS


def idle_usage() -> list[float]:
    """The seconds for which the machine's cores were idle, without and with a disk to wait for."""
    return [int(ticks) / TICKS for ticks in Path("/proc/stat").read_text().split()[4:6]]


def thread_usage(pid: int, seen: dict[str, dict[str, float]]) -> list[float]:
    """CPU seconds by duty, and those for which lanes waited for a core. `seen` keeps the threads that have ended."""
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
            user, system = (int(ticks) / TICKS for ticks in rest.split()[11:13])
            if name.startswith("lane-"):
                ready = int((thread / "schedstat").read_text().split()[1]) / 1e9
                seen[thread.name] = {"computing": user, "sockets": system, "lanes_ready": ready}
            elif name in DUTIES:
                seen[thread.name] = {DUTIES[name]: user + system}
    sums: Counter[str] = Counter()
    for duties in seen.values():
        sums.update(duties)
    return [sums[duty] for duty in ("computing", "sockets", "disks", "lanes_ready")]


def network_usage(interface: str) -> list[int]:
    """The machine's TCP segments sent and sent again, an interface's bytes in and out, and the datagrams in."""
    devices = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    bytes_in, bytes_out = devices[interface].split()[::8]
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {
        names[0] + name: count
        for names, values in zip(lines[::2], lines[1::2], strict=True)
        for name, count in zip(names, values, strict=True)
    }
    figures = counts["Tcp:OutSegs"], counts["Tcp:RetransSegs"], bytes_in, bytes_out, counts["Udp:InDatagrams"]
    return [int(figure) for figure in figures]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("name", help="the program's role, such as worker, or worker-2 for one of several")
    parser.add_argument("--interface", default="eth0", help="the one that carries the cluster's traffic")
    parser.add_argument("--period", type=float, default=4, help="seconds between samples")
    parser.add_argument(
        "--restart-after", type=float, default=1, help="seconds; a program that exits 0 is done"
    )
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    stem = options.report / options.name
    stem.with_suffix(".cpu").write_text(cpu_model())
    earlier_cpu = 0.0
    threads: dict[str, dict[str, float]] = {}
    with (
        stem.with_suffix(".log").open("w") as log,
        stem.with_suffix(".csv").open("w", buffering=1) as samples,
    ):
        print(COLUMNS, file=samples)
        for starts in range(1, 1000):
            program = subprocess.Popen(options.command, stdout=log, stderr=log)
            stem.with_suffix(".pid").write_text(f"{program.pid}\n")
            cpu = 0.0
            while program.poll() is None:
                cpu, resident, peak = process_usage(program.pid)
                busy, stolen = machine_usage()
                row = f"{time.time():.1f},{starts},{earlier_cpu + cpu:.2f},{resident},{peak},{busy:.2f},{stolen:.1f}"
                seconds = (f"{it:.2f}" for it in (*idle_usage(), *thread_usage(program.pid, threads)))
                print(row, *network_usage(options.interface), *seconds, sep=",", file=samples)
                time.sleep(options.period)
            print(f"{time.time():.1f}: exited with {program.returncode}", file=log, flush=True)
            if program.returncode == 0:
                return
            earlier_cpu += cpu
            time.sleep(options.restart_after)


if __name__ == "__main__":
    main()
