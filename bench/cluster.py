"""What the benchmarks share: a cluster of worker processes on this machine, driven through `kahn`."""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

KAHN = os.environ.get("KAHN", str(Path(__file__).resolve().parents[1] / "target/release/kahn"))
Json = dict[str, Any]


def kahn(*words: object, timeout: float | None = None) -> str:
    """Runs a command that must succeed, and returns what it printed."""
    return subprocess.check_output([KAHN, *map(str, words)], text=True, timeout=timeout)


def percentile(values: Sequence[float], percent: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * percent / 100))] if values else 0


def digest(status: Json) -> str:
    """Stands for all that a job has saved, by each sink's length and CRC-32."""
    sinks = sorted((name, sink["saved_bytes"], sink["crc32"]) for name, sink in status["sinks"].items())
    return hashlib.sha256(json.dumps(sinks).encode()).hexdigest()[:16]


def cpu_model() -> str:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    info = {key.strip(): value.strip() for key, _, value in (line.partition(":") for line in lines)}
    return f"{info.get('model name')} (family {info.get('cpu family')}, model {info.get('model')})"


class Cluster:
    """Workers on one store, by default a directory. Make one with `cluster`."""

    def __init__(self, folder: Path, threads: int, memory: str, flags: Sequence[str] = ()) -> None:
        self.folder, self.threads, self.memory, self.flags = folder, threads, memory, flags
        self.store = str(folder / "store")
        self.workers: list[subprocess.Popen[bytes]] = []

    def start_worker(self, core: int | None = None, is_apart: bool = False) -> None:
        """One that is apart has a session of its own, and so as much of a busy machine as all the others together."""
        pin = [] if core is None else ["taskset", "-c", str(core)]
        size = ["--threads", str(self.threads), "--memory", self.memory]
        self.workers.append(
            subprocess.Popen(
                [*pin, KAHN, "worker", "--store", self.store, *size, *self.flags], start_new_session=is_apart
            )
        )

    def kill_worker(self, index: int) -> None:
        worker = self.workers.pop(index)
        worker.kill()
        worker.wait()

    def call(self, *words: object) -> str:
        return kahn(*words, "--store", self.store)

    def submit(self, network: Json, *flags: object) -> None:
        """Submits a job to all the workers, unless `flags` say otherwise."""
        file = self.folder / f"{network['name']}.json"
        file.write_text(json.dumps(network))
        self.call("submit", file, *(() if "--workers" in flags else ("--workers", len(self.workers))), *flags)

    def wait(self, job: str) -> int:
        """Returns the exit code of `kahn wait`."""
        command = [KAHN, "wait", job, "--store", self.store]
        return subprocess.run(command, capture_output=True, check=False).returncode

    def status(self, job: str) -> Json:
        status: Json = json.loads(self.call("status", job, "--json"))
        return status

    def events(self, job: str, kind: str) -> list[Json]:
        events = map(json.loads, self.call("events", job, "--json").splitlines())
        return [event for event in events if event["event"] == kind]

    def memory_bytes(self, field: str = "VmHWM") -> list[int]:
        """Each worker's peak resident size, or with `VmRSS` its present one."""
        lines = (
            line for w in self.workers for line in Path(f"/proc/{w.pid}/status").read_text().splitlines()
        )
        return [int(line.split()[1]) * 1024 for line in lines if line.startswith(field)]

    def cpu_seconds(self, some: slice = slice(None)) -> tuple[float, float]:
        """The live workers' user and system time so far."""
        stats = [
            Path(f"/proc/{w.pid}/stat").read_text().rpartition(")")[2].split() for w in self.workers[some]
        ]
        ticks = os.sysconf("SC_CLK_TCK")
        return sum(int(stat[11]) for stat in stats) / ticks, sum(int(stat[12]) for stat in stats) / ticks


@contextlib.contextmanager
def cluster(
    workers: int, threads: int = 1, memory: str = "2GiB", flags: Sequence[str] = ()
) -> Iterator[Cluster]:
    """Starts workers on a new store in the temporary directory, and removes both afterwards."""
    with tempfile.TemporaryDirectory(prefix="kahn-bench-") as folder:
        made = Cluster(Path(folder), threads, memory, flags)
        try:
            for _ in range(workers):
                made.start_worker()
            yield made
        finally:
            for worker in made.workers:
                worker.kill()
            for worker in made.workers:
                worker.wait()
