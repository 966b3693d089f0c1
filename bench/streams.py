#!/usr/bin/env python3
"""What streams cost among workers that all send to each other over TLS, in a network namespace of its own. It needs root.

    bench/streams.py                          CPU for each GB, and how soon a killed worker is noticed
    bench/streams.py --spells FILE            handshakes while workers are held up, as the file's machines were
    bench/streams.py --spells FILE --silent   the same, and their packets are lost meanwhile

The file has the columns machine, second, got and withheld. A second's withheld share is taken in one piece.
"""

import argparse
import csv
import os
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

from cluster import KAHN, Cluster, Json, cluster

HOST, FIRST_PORT, TOKEN_BYTES, STEPS = "10.99.0.1", 7400, 16 << 10, 20
# A worker's group tells its packets from the others'.
RULES = """table ip held { set groups { type gid; }
  chain out { type filter hook output priority 0; meta skgid @groups meta mark set 1; }
  chain in { type filter hook input priority 0; meta mark 1 drop; }
}"""


def corner_turn(workers: int, rate: float) -> Json:
    processes: Json = {}
    channels = []
    for own in range(workers):
        kinds: Json = {
            "count": {"size": TOKEN_BYTES, "rate": rate * workers},
            "deal": {},
            "zip": {},
            "sink": {},
        }
        processes |= {f"{kind}{own}": {"kind": kind, "group": str(own)} | it for kind, it in kinds.items()}
        channels += [(f"count{own}", f"deal{own}"), (f"zip{own}", f"sink{own}")]
        channels += [(f"deal{own}.{far}", f"zip{far}.{own}") for far in range(workers)]
    return {"name": "turn", "processes": processes, "channels": [{"from": a, "to": b} for a, b in channels]}


def start(site: Cluster, count: int, log: Path) -> None:
    with log.open("a") as lines:
        for port in range(FIRST_PORT, FIRST_PORT + count):
            line = [KAHN, "worker", "--store", site.store, "--threads", "1", "--memory", site.memory]
            levels = os.environ | {"KAHN_LOG": "info,kahn_transport::resumable=debug"}
            line += ["--listen", f"{HOST}:{port}"]
            site.workers.append(subprocess.Popen(line, stderr=lines, env=levels, group=port))
            time.sleep(1 if port == FIRST_PORT else 0)


def saved_rounds(site: Cluster) -> float:
    sinks = site.status("turn")["sinks"].values()
    return float(sum(sink["saved_bytes"] for sink in sinks) / 8)


def counter(name: str) -> int:
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it[:4] == "Tcp:")
    return int(values[names.index(name)])


def hold_up(site: Cluster, options: argparse.Namespace) -> None:
    """The workers but the leader play the machines that lost most."""
    shares: dict[str, list[float]] = {}
    for row in csv.DictReader(options.spells.open()):
        got, withheld = float(row["got"]), float(row["withheld"])
        shares.setdefault(row["machine"], []).append(withheld / max(got + withheld, 0.01))
    worst = sorted((it[10 : 10 + options.seconds] for it in shares.values()), key=sum, reverse=True)
    began, was_held = time.time(), set[int]()
    for step in range(options.seconds * STEPS + 1):
        held = {
            index
            for index, share in enumerate(worst[: len(site.workers) - 1], 1)
            if step < options.seconds * STEPS and (step + index) % STEPS < share[step // STEPS] * STEPS
        }
        for index in held ^ was_held:
            site.workers[index].send_signal(signal.SIGSTOP if index in held else signal.SIGCONT)
        if options.silent and held != was_held:
            additions = (f"add element ip held groups {{ {FIRST_PORT + index} }}" for index in held)
            subprocess.run(["nft", "; ".join(["flush set ip held groups", *additions])], check=True)
        was_held = held
        time.sleep(max(0, began + (step + 1) / STEPS - time.time()))


def notice_kill(site: Cluster, log: Path) -> float:
    killed_at = time.time()
    site.kill_worker(-1)
    time.sleep(4)
    line = next(it for it in log.read_text().splitlines() if f":{FIRST_PORT + len(site.workers)} died" in it)
    return datetime.fromisoformat(line.split()[0]).timestamp() - killed_at


def measure(options: argparse.Namespace) -> None:
    with cluster(0, memory="512MiB") as site:
        log = site.folder / "log"
        start(site, options.workers, log)
        site.submit(corner_turn(options.workers, options.rate))
        while not saved_rounds(site):
            time.sleep(0.5)
        time.sleep(3)
        rounds, cpu, dials = saved_rounds(site), sum(site.cpu_seconds()), counter("ActiveOpens")
        if options.spells:
            hold_up(site, options)
        else:
            time.sleep(options.seconds)
        cpu, dials = sum(site.cpu_seconds()) - cpu, counter("ActiveOpens") - dials
        sent = (saved_rounds(site) - rounds) * (options.workers - 1) * TOKEN_BYTES / 1e9
        figures = f"{sent:.2f} GB in {cpu:.2f} CPU-seconds, {dials} dials"
        figures += f", {log.read_text().count('has a new path') // 2} new paths"
        figures += f" ({log.read_text().count('route=Through')} relayed)"
        figures += f", {log.read_text().count('a witness is called')} witnesses"
        figures += f", {log.read_text().count('a relay is asked')} relays asked"
        figures += f", {len(site.events('turn', 'recovery'))} recoveries"
        figures += f", at most {max(site.memory_bytes()) >> 20} MiB"
        print(
            figures if options.spells else f"{figures}; a kill was noticed in {notice_kill(site, log):.3f} s"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--rate", type=float, default=10, help="tokens a second on each link")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--spells", type=Path)
    parser.add_argument("--silent", action="store_true")
    chosen = parser.parse_args()
    if os.getpid() != 1:
        apart = ["unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]
        os.execvp(apart[0], [*apart, sys.executable, *sys.argv])
    subprocess.run(
        ["ip", "-batch", "-"], input=f"link set lo up\naddress add {HOST} dev lo", text=True, check=True
    )
    if chosen.silent:
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
    measure(chosen)
