#!/usr/bin/env python3
"""Plays the full observation on 400 workers of uneven machines, all on this one, and says how it keeps up.

    cargo build --release -p kahn-hollow
    bench/spells.py                       unpaced, then paced
    bench/spells.py paced --without 40    without the machines that were slowest
    bench/spells.py --small               a quarter of the antennas, on 100 workers

The runtime and the network are real; `hollow/src/main.rs` says what is not. The machines' speeds follow a
record, second by second. All times are the workers', whose clocks run `--dilation` times too slowly.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import mmap
import os
import random
import signal
import statistics
import struct
import subprocess
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

os.environ.setdefault("KAHN", str(Path(__file__).resolve().parents[1] / "target/release/kahn-hollow"))

from arrivals import Arrivals
from cluster import KAHN, Cluster, Json, kahn, percentile

RECORD = Path(__file__).parent / "hollow/speeds.txt"
JOB, BLOCK_SECONDS, BEAM_BYTES = "observation", 262144 / 2.5e6, 65536
CORES, WORKERS_OF_A_MACHINE, MACHINES_OF_A_DOMAIN, SPARES = 4, 2, 8, 4
# The seconds of the record at which each kind of run began.
STARTS = {"unpaced": 59, "paced": 0}
# The machines run for so many seconds before the job, so that their workers know their speeds.
LEAD_IN = 3
# `Model` in `hollow/src/machine.rs` explains these. `fixed` is the cores that a machine takes with no job.
COSTS = {
    "stage_cost": 1.6,
    "runtime_cost": 1.0,
    "call_cost": 75e-6,
    "byte_cost": 6.5e-9,
    "beside": 0.67,
    "packed": 0.75,
    "period": 0.05,
    "fixed": 0.14,
}
# A quarter of the array has a sixteenth of the baselines. These keep a machine about as busy.
SMALL_COSTS = {"stage_cost": 3.0, "call_cost": 50e-6}


@dataclass
class Books:
    """The first fields of its namesake in `hollow/src/machine.rs`, with times in seconds."""

    began: float
    stages: float
    runtime: float
    network: float
    taken: float
    overslept: float
    payments: float


class Machine:
    def __init__(self, folder: Path, number: int, speeds: list[float]) -> None:
        self.number, self.speeds, self.file = number, speeds, folder / f"machine-{number}"
        self.file.write_bytes(bytes(mmap.PAGESIZE))
        with self.file.open("r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 0)

    def model(self, costs: dict[str, float]) -> Json:
        speeds = [max(speed - costs["fixed"] / CORES, speed / 4) for speed in self.speeds]
        return {**costs, "file": str(self.file), "speeds": speeds}

    def begin(self, at: float) -> None:
        struct.pack_into("Q", self.memory, 0, int(at * 1e9))

    def books(self) -> Books:
        *times, payments = struct.unpack_from("7Q", self.memory)
        began, stages, runtime, network, taken, overslept = (each / 1e9 for each in times)
        return Books(began, stages, runtime, network, taken, overslept, payments)


def chosen_speeds(options: argparse.Namespace, start: int) -> dict[int, list[float]]:
    """By the machines' numbers in the record, in the order in which they join."""
    lines = [line for line in RECORD.read_text().splitlines() if line[0] != "#"]
    record = [[(int(line[at : at + 2]) or 100) / 100 for at in range(0, len(line), 2)] for line in lines]
    record = [speeds[start:] + speeds[:start] for speeds in record]
    ranked = sorted(range(len(record)), key=lambda number: sum(record[number]))
    numbers = ranked[options.without :: 4 if options.small else 1]
    random.Random(options.seed).shuffle(numbers)
    even = [options.even] if options.even else None
    return {number: even or record[number] for number in numbers}


class Run:
    """One job, on a cluster of its own."""

    def __init__(self, options: argparse.Namespace, kind: str, folder: Path) -> None:
        self.options, self.is_paced, self.epoch = options, kind == "paced", time.time()
        self.clock = {"factor": options.dilation, "epoch": self.epoch}
        os.environ["KAHN_HOLLOW"] = json.dumps({"clock": self.clock})
        speeds = chosen_speeds(options, (STARTS[kind] if options.start is None else options.start) - LEAD_IN)
        self.machines = [Machine(folder, number, each) for number, each in speeds.items()]
        self.cluster = Cluster(folder, threads=2, memory=options.memory)
        self.blocks = round(options.seconds / BLOCK_SECONDS)
        # The machines' books when each tenth of the beams had been saved.
        self.looks: list[tuple[float, list[Books]]] = []

    def slowed(self, unix: float) -> float:
        return self.epoch + (unix - self.epoch) / float(self.options.dilation)

    def start_workers(self) -> None:
        costs = COSTS | (SMALL_COSTS if self.options.small else {})
        costs |= {name: float(value) for name, value in (it.split("=") for it in self.options.cost)}
        cluster = self.cluster
        for index, machine in enumerate(self.machines):
            rig = json.dumps({"clock": self.clock, "machine": machine.model(costs)})
            command = [
                KAHN,
                "worker",
                "--store",
                cluster.store,
                "--listen",
                f"127.0.1.{machine.number + 1}:0",
            ]
            command += ["--threads", str(cluster.threads), "--memory", cluster.memory]
            command += ["--domain", f"rack-{index // MACHINES_OF_A_DOMAIN}"]
            with (cluster.folder / "log").open("a") as log:
                for _ in range(WORKERS_OF_A_MACHINE):
                    worker = subprocess.Popen(command, env=os.environ | {"KAHN_HOLLOW": rig}, stderr=log)
                    cluster.workers.append(worker)
            if index in (0, len(self.machines) - 1):
                self.await_workers()

    def await_workers(self) -> None:
        command = [KAHN, "workers", "--json", "--store", self.cluster.store]
        while all(worker.poll() is None for worker in self.cluster.workers):
            answer = subprocess.run(command, capture_output=True, check=False)
            if answer.returncode == 0 and len(json.loads(answer.stdout)["workers"]) == len(
                self.cluster.workers
            ):
                return
            time.sleep(0.3)
        raise RuntimeError(f"a worker has ended:\n{(self.cluster.folder / 'log').read_text()[-2000:]}")

    def play(self) -> Arrivals:
        options, cluster = self.options, self.cluster
        flags = ["--antennas", 300 if options.small else 1200, "--seconds", self.blocks * BLOCK_SECONDS]
        flags += ["--pace", 1] * self.is_paced + options.observe.split()
        network = json.loads(kahn("observe", "--print", *flags))
        self.start_workers()
        phases = random.Random(options.seed)
        for machine in self.machines:
            machine.begin(time.monotonic() / options.dilation - phases.random() / 4)
        time.sleep(LEAD_IN * options.dilation)
        workers = len(cluster.workers) - SPARES
        cluster.submit(network, "--workers", workers, *["--no-balancing"] * options.no_balancing)
        beams = Arrivals(cluster.store, JOB, "beam_0", BEAM_BYTES)
        deadline = time.time() + options.dilation * options.limit
        command = [KAHN, "wait", JOB, "--store", cluster.store]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as waiting:
            while waiting.poll() is None and time.time() < deadline:
                if len(beams.times) > len(self.looks) * self.blocks // 10:
                    self.look()
                time.sleep(0.1)
            waiting.kill()
        beams.thread.join(1)
        return beams

    def look(self) -> None:
        self.looks.append((self.slowed(time.time()), [machine.books() for machine in self.machines]))
        if self.options.look:
            environment = os.environ | {"KAHN_STORE": self.cluster.store, "TENTH": str(len(self.looks) - 1)}
            subprocess.run(self.options.look, shell=True, env=environment, check=False)

    def report(self, beams: Arrivals) -> list[str]:
        status = self.cluster.status(JOB)
        times = [self.slowed(at) - status["origin"] for at in beams.times]
        took = (status["stopped_at"] or self.slowed(time.time())) - status["origin"]
        lines = [f"{status['state']} after {took:.1f} s, with {len(times)} beams of {self.blocks}"]
        if len(self.looks) < 3:
            return lines
        first, sky = len(times) // 10, len(times) * BLOCK_SECONDS
        pace = (sky - first * BLOCK_SECONDS) / (times[-1] - times[first])
        lines[0] += f"; pace {pace:.2f}; first beam {times[0]:.1f} s, last {times[-1]:.1f} s"
        if self.is_paced:
            lags = [at - (block + 1) * BLOCK_SECONDS for block, at in enumerate(times)]
            tenths = (lags[n * len(lags) // 10 : (n + 1) * len(lags) // 10] for n in range(10))
            course = " ".join(f"{statistics.median(tenth):.1f}" for tenth in tenths)
            lines.append(
                f"lag: median {percentile(lags, 50):.2f} s, slowest 1% {percentile(lags, 99):.2f} s; {course}"
            )
        return [*lines, *self.changes(), *self.loads()]

    def changes(self) -> list[str]:
        events = [json.loads(line) for line in self.cluster.call("events", JOB, "--json").splitlines()]
        changes = [event for event in events if event["event"] in ("move", "recovery")]
        moves = [
            event["paused_ms"] for event in changes if event["event"] == "move" and event.get("replaced")
        ]
        restarts = [event["cause"] for event in changes if not event.get("replaced")]
        took = f", in {percentile(moves, 50):.0f} ms at the median" if moves else ""
        counts = dict(Counter(event["event"] for event in events))
        return [
            f"seats moved: {len(moves)}{took}; whole restarts: {len(restarts)}; all events: {counts}",
            *(f"restarted: {cause}" for cause in restarts[:3]),
        ]

    def loads(self) -> list[str]:
        """Between the first tenth of the beams and the last."""
        (began, before), (ended, after) = self.looks[1], self.looks[-1]

        def rates(field: str) -> list[float]:
            pairs = zip(before, after, strict=True)
            return [(getattr(new, field) - getattr(old, field)) / (ended - began) for old, new in pairs]

        means = ", ".join(
            f"{it} {statistics.mean(rates(it)):.2f}" for it in ("stages", "network", "runtime", "taken")
        )
        busiest = sorted(zip(rates("taken"), (it.number for it in self.machines), strict=True), reverse=True)
        late = 1e3 * sum(rates("overslept")) / sum(rates("payments"))
        return [
            f"cores of a machine: {means}; most taken: "
            + ", ".join(f"{it:.1f} (#{n})" for it, n in busiest[:4]),
            f"this host: sleeps ended {late:.2f} ms late" + ": TOO BUSY, raise --dilation" * (late > 1),
        ]


def end_children() -> None:
    """A client that follows an unfinished job would wait for ever."""
    for children in Path("/proc/self/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                os.kill(int(child), signal.SIGKILL)


def measure(options: argparse.Namespace, kind: str) -> None:
    with tempfile.TemporaryDirectory(prefix="kahn-spells-", dir=options.folder) as folder:
        run = Run(options, kind, Path(folder))
        try:
            lines = run.report(run.play())
            seconds, memory = time.time() - run.epoch, sum(run.cluster.memory_bytes()) / 2**30
            lines[-1] += (
                f"; {sum(run.cluster.cpu_seconds()) / seconds:.1f} cores, {seconds:.0f} s, {memory:.0f} GiB"
            )
            print(f"{kind}, {len(run.cluster.workers) - SPARES} workers:", "\n  ".join(lines), flush=True)
        finally:
            for worker in run.cluster.workers:
                worker.kill()
            end_children()
            for worker in run.cluster.workers:
                worker.wait()
            if options.log:
                Path(options.log).write_text((Path(folder) / "log").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("kinds", nargs="*", default=list(STARTS), metavar="unpaced|paced")
    add("--small", action="store_true", help="every fourth machine by speed, and 300 antennas")
    add(
        "--without",
        type=int,
        default=0,
        metavar="N",
        help="leave out the N machines that are slowest over the record",
    )
    add("--even", type=float, metavar="SPEED", help="give every machine this speed, such as 0.75")
    add("--seconds", type=float, default=41, help="of sky")
    add("--seed", type=int, default=1, help="decides which machines get which seats")
    add("--start", type=int, metavar="SECOND", help="where in the record to begin")
    add("--dilation", type=float, default=1.3, help="real seconds in each of the workers'")
    add("--limit", type=float, default=120, help="give up after so many of the workers' seconds")
    add("--memory", default="2GiB", help="of each worker")
    add("--no-balancing", action="store_true")
    add("--observe", default="", metavar="FLAGS", help="more flags for `kahn observe`")
    add("--cost", action="append", default=[], metavar="NAME=VALUE", help=f"change one of {', '.join(COSTS)}")
    add(
        "--look",
        metavar="COMMAND",
        help="run at each $TENTH of the beams, such as '$KAHN status observation'",
    )
    add("--log", metavar="FILE", help="keep the workers' log")
    add("--folder", default="/dev/shm", help="for the store")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for kind in options.kinds:
        measure(options, kind)


if __name__ == "__main__":
    main()
