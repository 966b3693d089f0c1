"""One job on a directory store, and the commands that a trial gives it."""

import json
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import IO, cast

from .. import model
from ..cluster import Server
from ..evidence import Evidence
from ..hosts import Hosts
from ..record import Entry
from ..workload import Job

PATIENCE_SECONDS = 60


def comes_true(condition: Callable[[], object], seconds: float = PATIENCE_SECONDS) -> bool:
    deadline = time.time() + seconds
    while not (met := bool(condition())) and time.time() < deadline:
        time.sleep(0.1)
    return met


def copying_job(size: int) -> Job:
    job = Job("copying", seconds=0, rate=0)
    job.add("antenna", "live", 0, size=size)
    job.add("out", "sink", 1)
    job.connect("antenna->out")
    return job


@dataclass(frozen=True)
class Site:
    kahn: str
    hosts: Hosts
    folder: Path
    job: Job
    # The store, if it is not a directory.
    url: str | None = None

    @property
    def store(self) -> Path:
        return self.folder / "store"

    def at(self, folder: Path) -> "Site":
        return replace(self, folder=folder)

    def line(self, *words: str) -> list[str]:
        return [self.kahn, *words, "--store", self.url or str(self.store)]

    def ask(self, command: str, *words: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        line = self.line(command, self.job.name, *words)
        return subprocess.run(line, input=stdin, capture_output=True, check=False, timeout=PATIENCE_SECONDS)

    def serve(self, host: str, *words: str) -> Server:
        return Server(self.hosts, host, self.line(*words))

    def worker(self, host: str, memory: str = "256MiB") -> Server:
        return self.serve(host, "worker", "--listen", f"{host}:0", "--threads", "2", "--memory", memory)

    def submit(self, workers: int = 1) -> None:
        path = self.folder / "network.json"
        path.write_text(json.dumps(self.job.network))
        line = self.line("submit", str(path), "--workers", str(workers))
        subprocess.run(line, check=True, capture_output=True)

    def status(self) -> Entry:
        return cast(Entry, json.loads(self.ask("status", "--json").stdout or "{}"))

    def events(self) -> list[Entry]:
        return [json.loads(line) for line in self.ask("events", "--json").stdout.splitlines()]

    def saved_bytes(self) -> int:
        return int(self.status()["sinks"]["out"]["saved_bytes"])

    def reaches(self, state: str) -> Evidence:
        reached = comes_true(lambda: self.status().get("state") == state)
        return Evidence(reached, f"the job in {self.folder} is not {state}: {self.status()}")

    def finishes_right(self) -> Evidence:
        if not (finished := self.reaches("finished")).holds:
            return finished
        right = model.outputs(self.job.network, self.job.fed)
        wrong = [sink for sink, saved in right.items() if self.ask("cat", sink).stdout != saved]
        return Evidence(not wrong, f"the job in {self.folder} saved wrong bytes in {wrong}")


class Feeder:
    """Sends the job's input as far as it is told to, and never sends a byte twice."""

    def __init__(self, site: Site, offset: int = 0) -> None:
        self.fed, self.sent, self.durable = site.job.fed, offset, offset
        self.errors = site.folder.with_name(f"{site.folder.name}-feed.log")
        line = site.line("feed", site.job.name, "antenna", "--acks", "--offset", str(offset))
        with self.errors.open("wb") as errors:
            self.process = subprocess.Popen(
                line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors
            )
        self.pipe = cast(IO[bytes], self.process.stdin)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        for line in cast(IO[bytes], self.process.stdout):
            self.durable = int(line)

    def send(self, end: int) -> None:
        """Returns at once, since `feed` may stop reading."""

        def write(piece: bytes) -> None:
            self.pipe.write(piece)
            self.pipe.flush()

        threading.Thread(target=write, args=(self.fed[self.sent : end],), daemon=True).start()
        self.sent = end

    def is_acknowledged(self, when: str) -> Evidence:
        caught_up = comes_true(lambda: self.durable == self.sent)
        return Evidence(caught_up, f"{when}, feed acknowledged {self.durable} of {self.sent}")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
