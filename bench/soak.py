#!/usr/bin/env python3
"""Runs a small paced observation for hours under random faults, and says whether anything grows.

A restart would hide a leak, so the first worker is only ever paused. The report folder gets `samples.jsonl`,
`faults.jsonl` and `verdict.txt`, which are kept up to date. Exits 1 unless memory and space are flat and the
saved bytes equal those of a run without faults.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from cluster import Cluster, Json, cluster, digest, kahn, percentile

JOB = "observation"
SAMPLE_SECONDS = 5
# A figure is flat if its last quarter is within this factor of its second, give or take the slack in MB.
FLAT_FACTOR = 1.25
SLACK = {"survivor": 16, "all_workers": 32, "checkpoints": 8, "log": 2, "orphans": 2}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="a folder for the samples and the verdict")
    parser.add_argument("--minutes", type=float, default=125)
    parser.add_argument("--antennas", type=int, default=12)
    parser.add_argument("--pace", type=float, default=0.38, help="a second of sky saves about 1.9 MB")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--memory", default="512MiB")
    parser.add_argument("--fault-gap", type=float, default=30, help="mean seconds between faults")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


class Soak:
    def __init__(self, workers: Cluster, options: argparse.Namespace) -> None:
        self.workers, self.options = workers, options
        self.samples: list[Json] = []
        self.faults: Counter[str] = Counter()
        self.output_sizes: dict[str, int] = {}
        self.finished = threading.Event()
        self.replacing = threading.Lock()

    def note(self, file: str, record: Json) -> None:
        with (self.options.report / file).open("a") as lines:
            print(json.dumps(record), file=lines)

    def leader(self) -> int:
        """The leader's index, or the survivor's while there is none."""
        try:
            listed = json.loads(self.workers.call("workers", "--json"))["workers"]
        except subprocess.CalledProcessError:
            return 0
        ports = [int(worker["address"].rpartition(":")[2]) for worker in listed if worker["is_leader"]]
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        listeners = {
            f"socket:[{fields[9]}]"
            for fields in sockets
            if fields[3] == "0A" and int(fields[1].partition(":")[2], 16) in ports
        }
        for index, worker in enumerate(self.workers.workers):
            if any(link_target(file) in listeners for file in open_files(worker.pid)):
                return index
        return 0

    def inject_faults(self) -> None:
        chance = random.Random(self.options.seed)
        while not self.finished.wait(self.options.fault_gap * chance.uniform(0.3, 1.7)):
            leader = self.leader()
            index = leader if chance.random() < 0.25 else chance.randrange(self.options.workers)
            action = "kill" if index and chance.random() < 0.6 else "pause"
            name, seconds = action + (" leader" if index == leader else ""), chance.uniform(0.2, 8)
            self.faults[name] += 1
            self.note("faults.jsonl", {"time": time.time(), "fault": name, "seconds": seconds})
            if action == "kill":
                with self.replacing:
                    self.workers.kill_worker(index)
                time.sleep(seconds)
                with self.replacing:
                    self.workers.start_worker()
            else:
                self.workers.workers[index].send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                self.workers.workers[index].send_signal(signal.SIGCONT)

    def space(self) -> Counter[str]:
        """The store's bytes, by what they are for."""
        space: Counter[str] = Counter()
        for folder, _, names in os.walk(self.workers.store):
            parts = Path(folder).relative_to(self.workers.store).parts
            use = next((use for use in ("output", "chapters", "checkpoints") if use in parts), "log")
            for path in (f"{folder}/{name}" for name in names):
                try:
                    size = self.output_sizes.get(path) or os.stat(path).st_size
                except FileNotFoundError:
                    continue
                space[use] += size
                if use == "output" and "#" not in path:
                    self.output_sizes[path] = size
        return space

    def sample(self) -> Json:
        space, status = self.space(), self.workers.status(JOB)
        saved = sum(sink["saved_bytes"] for sink in status["sinks"].values())
        with self.replacing:
            if any(worker.poll() is not None for worker in self.workers.workers):
                sys.exit("a worker died by itself")
            resident = self.workers.memory_bytes("VmRSS")
            files = len(open_files(self.workers.workers[0].pid))
        sizes = {
            "survivor": resident[0],
            "all_workers": sum(resident),
            "checkpoints": space["checkpoints"],
            "log": space["log"],
            "orphans": max(0, space["output"] - saved),
            "output_index": space["chapters"],
            "saved": saved,
        }
        sample = {"time": time.time(), "state": status["state"], "survivor_files": files}
        sample |= {name: size / 1e6 for name, size in sizes.items()} | {"resident": resident}
        self.samples.append(sample)
        self.note("samples.jsonl", sample)
        return status

    def verdict(self) -> tuple[bool, str]:
        count, last = len(self.samples), self.samples[-1]
        quarters = [self.samples[count * q // 4 : count * (q + 1) // 4] or [last] for q in range(4)]
        first_seen = {sample["saved"]: sample["time"] for sample in reversed(self.samples)}
        still = max(sample["time"] - first_seen[sample["saved"]] for sample in self.samples)
        minutes = (last["time"] - self.samples[0]["time"]) / 60
        lines = [
            f"{minutes:.1f} minutes, {last['state']}, {last['saved']:.0f} MB saved",
            f"at most {still:.0f} s without saving; faults: {dict(self.faults)}",
            f"{'median of each quarter, MB':66}{'peak':>9}",
        ]
        all_flat = True
        for name in [*SLACK, "output_index"]:
            medians = [statistics.median(sample[name] for sample in quarter) for quarter in quarters]
            flat = name in SLACK and medians[3] <= medians[1] * FLAT_FACTOR + SLACK[name]
            all_flat &= flat or name not in SLACK
            figures = "".join(f"{value:9.1f}" for value in [*medians, max(s[name] for s in self.samples)])
            lines.append(f"{name:30}{figures}  {'flat' if flat else 'GROWS' if name in SLACK else ''}")
        return all_flat, "\n".join(lines) + "\n"


def open_files(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/fd").iterdir())


def link_target(file: Path) -> str | None:
    try:
        return os.readlink(file)
    except FileNotFoundError:
        return None


def fault_free_digest(network: Json) -> str:
    with cluster(2, threads=2) as workers:
        workers.submit(network)
        if workers.wait(JOB) != 0:
            sys.exit(f"the run without faults did not finish: {workers.status(JOB)['cause']}")
        return digest(workers.status(JOB))


def main() -> None:
    options = arguments()
    options.report.mkdir(parents=True, exist_ok=True)
    verdict_file = options.report / "verdict.txt"
    seconds = options.minutes * 60 * options.pace
    flags = f"--print --antennas {options.antennas} --beams 2 --seconds {seconds} --seed {options.seed}"
    with cluster(options.workers, memory=options.memory) as workers:
        soak = Soak(workers, options)
        workers.submit(json.loads(kahn("observe", *flags.split(), "--pace", options.pace)))
        faults = threading.Thread(target=soak.inject_faults, daemon=True)
        faults.start()
        while (status := soak.sample())["stopped_at"] is None:
            if not faults.is_alive():
                sys.exit("the faults have stopped")
            verdict_file.write_text(soak.verdict()[1])
            time.sleep(SAMPLE_SECONDS)
        soak.finished.set()
        faults.join()
        pauses = [event["paused_ms"] for event in workers.events(JOB, "recovery")]
    flat, text = soak.verdict()
    text += (
        f"{len(pauses)} recoveries: p50 {percentile(pauses, 50):.0f}, max {max(pauses, default=0):.0f} ms\n"
    )
    verdict_file.write_text(text + f"digest {digest(status)}; the run without faults is under way\n")
    same = digest(status) == fault_free_digest(json.loads(kahn("observe", *flags.split())))
    text += f"digest {digest(status)}: {'the same as' if same else 'DIFFERENT from'} the run without faults\n"
    verdict_file.write_text(text)
    print(text, end="")
    sys.exit(not (flat and same))


if __name__ == "__main__":
    main()
