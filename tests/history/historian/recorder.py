"""Acts as a cluster's users, through the command line alone, and notes all that they see."""

import json
import subprocess
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import IO, Any, cast

from . import minio, workload
from .limits import RESUME_SECONDS, STALL_SECONDS, WITHHELD_SECONDS
from .record import Entry, Writer
from .workload import Job

# How long after the sources' end the jobs may take to stop.
SETTLE_SECONDS = 60
STOPPED = {"finished", "deadlocked", "out_of_memory", "failed", "cancelled"}
Client = subprocess.Popen[bytes]


def output_of(client: Client) -> IO[bytes]:
    return cast(IO[bytes], client.stdout)


class Recorder:
    def __init__(self, kahn: str, store: str, folder: Path, **plan: Any) -> None:
        self.kahn, self.store, self.folder, self.plan = kahn, store, folder, plan
        self.jobs = workload.jobs(**plan)
        self.record = Writer(folder / "clients.jsonl")
        self.statuses: dict[str, Entry] = {}
        self.members: list[Entry] = []
        self.advanced_at: dict[str, float] = {}
        self.clients: set[Client] = set()
        self.doomed_feeders: set[Client] = set()
        self.killed: set[Client] = set()
        self.over = threading.Event()

    @contextmanager
    def client(self, command: str, job: str | None, *arguments: str) -> Iterator[Client]:
        start = time.time()
        line = [self.kahn, command, *([job] if job else []), *arguments, "--store", self.store]
        with tempfile.TemporaryFile() as errors:
            client = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors)
            self.clients.add(client)
            with suppress(BrokenPipeError), client:
                yield client
            code = client.wait()
            self.clients.discard(client)
            errors.seek(0)
            text = errors.read().decode(errors="replace")[-2000:]
            if code != 0 or command in ("wait", "feed") or "panicked" in text:
                name = "follow" if "--follow" in arguments else command
                how = {"code": code, "errors": text, "killed": client in self.killed}
                self.record.note("exit", command=name, job=job, start=start, **how)

    def kill(self, clients: set[Client]) -> None:
        for client in list(clients):
            self.killed.add(client)
            client.kill()

    def ask(self, command: str, job: str | None, *arguments: str) -> bytes | None:
        with self.client(command, job, *arguments) as client:
            answer = output_of(client).read()
        return answer if client.returncode == 0 else None

    def note_status(self, status: Entry, start: float) -> None:
        status.pop("usage", None)
        self.record.note("status", job=status["name"], start=start, status=status)

    def poll_jobs(self) -> None:
        start = time.time()
        for status in map(json.loads, (self.ask("jobs", None, "--json") or b"").splitlines()):
            status.pop("usage", None)
            before = self.statuses.get(status["name"], {})
            if status != before or status["state"] not in STOPPED:
                self.note_status(status, start)
            if status["sinks"] != before.get("sinks"):
                self.advanced_at[status["name"]] = start
            self.statuses[status["name"]] = status

    def poll_members(self) -> None:
        start = time.time()
        if answer := self.ask("workers", None, "--json"):
            self.members = json.loads(answer)["workers"]
            self.record.note("members", start=start, workers=self.members)

    def ask_why(self) -> None:
        """It must not fail, and its positions tell a job that is replaying from one that hangs."""
        for job, status in list(self.statuses.items()):
            if status["state"] == "running" and time.time() > self.advanced_at[job] + STALL_SECONDS:
                self.record.note("why", job=job, answer=(self.ask("why", job, "out") or b"").decode())

    def probe_store(self, job: str) -> None:
        """While the job stands still, notes for how long MinIO serves one of its objects to nobody."""
        stalled = job in self.statuses and time.time() > self.advanced_at[job] + STALL_SECONDS
        if stalled and self.statuses[job]["state"] not in STOPPED:
            start, stuck = time.time(), set(minio.withheld(self.store, job))
            found = time.time()
            while stuck:
                end = time.time()
                still = set() if self.over.is_set() else minio.hanging(sorted(stuck))
                if served := sorted(stuck - still):
                    self.record.note("withheld", job=job, start=start, found=found, time=end, objects=served)
                stuck = still

    def probe_writes(self, endpoint: str) -> None:
        start = time.time()
        if start > max(dict(self.advanced_at).values(), default=start) + 1:
            status = minio.put_status(endpoint, self.store)
            self.record.note("put", start=start, endpoint=endpoint, status=status)

    def read(self, job: str, sink: str, offset: int = 0, most: int | None = None) -> None:
        start = time.time()
        limit = ["--length", str(most)] if most else []
        saved = self.ask("cat", job, sink, "--offset", str(offset), *limit)
        if saved is not None:
            seen = {"offset": offset, "length": len(saved), "crc32": zlib.crc32(saved)}
            whole = len(saved) != most
            self.record.note("read", command="cat", job=job, sink=sink, start=start, whole=whole, **seen)

    def audit(self, dice: Random) -> None:
        """Reads back a sink: either its newest bytes, or old ones that compaction may have moved."""
        start = time.time()
        known = dict(self.statuses)
        job = dice.choice([name for name in known if known[name]["state"] not in STOPPED] or [None])
        if job and (answer := self.ask("status", job, "--json")):
            self.note_status(json.loads(answer), start)
            sink, progress = dice.choice(sorted(known[job]["sinks"].items()))
            saved = progress["saved_bytes"]
            self.read(job, sink, dice.choice([max(0, saved - 4096), dice.randint(0, saved)]), 2**18)

    def follow(self, job: Job, sink: str) -> None:
        start, length, crc32 = time.time(), 0, 0
        with self.client("cat", job.name, sink, "--follow") as client:
            while piece := cast(Any, client.stdout).read1(2**20):
                length, crc32 = length + len(piece), zlib.crc32(piece, crc32)
                seen = {"job": job.name, "sink": sink, "offset": 0, "length": length, "crc32": crc32}
                self.record.note("read", command="follow", start=start, whole=False, **seen)
        if client.returncode == 0:
            seen = {"job": job.name, "sink": sink, "offset": 0, "length": length, "crc32": crc32}
            self.record.note("followed", **seen)

    def feed(self, job: Job) -> None:
        """Like an antenna, it forgets what was acknowledged: each feeder starts from the highest ack."""
        origin, durable, sent = time.time(), 0, 0

        def send(client: Client, position: int) -> None:
            nonlocal sent
            with suppress(BrokenPipeError, ValueError), cast(IO[bytes], client.stdin) as pipe:
                while position < len(job.fed):
                    time.sleep(0.05)
                    due = min(len(job.fed), int((time.time() - origin) / job.seconds * len(job.fed)))
                    sent = max(sent, due)
                    if due == len(job.fed):
                        self.doomed_feeders.discard(client)
                    pipe.write(job.fed[position:due])
                    pipe.flush()
                    position = max(position, due)

        while not self.over.is_set():
            start = time.time()
            with self.client("feed", job.name, "antenna", "--acks", "--offset", str(durable)) as client:
                if job.feeder_is_killed:
                    self.doomed_feeders.add(client)
                sender = threading.Thread(target=send, args=(client, durable))
                sender.start()
                for line in output_of(client):
                    self.record.note("ack", job=job.name, start=start, durable=int(line), sent=sent)
                    durable = max(durable, int(line))
                sender.join()
            self.doomed_feeders.discard(client)
            if client.returncode == 0:
                return
            time.sleep(0.3)

    def kill_feeders(self) -> None:
        self.kill(self.doomed_feeders)

    def use(self, job: Job, pool: ThreadPoolExecutor) -> None:
        path = self.folder / "networks" / f"{job.name}.json"
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps(job.network))
        self.over.wait(job.submit_after)
        while self.ask("submit", str(path), "--workers", str(job.workers)) is None:
            if self.over.wait(1):
                return
        tasks = [pool.submit(self.follow, job, sink) for sink in job.sinks]
        if job.fed:
            tasks.append(pool.submit(self.feed, job))
        self.ask("wait", job.name)
        for task in tasks:
            task.result()

    def repeat(self, action: Callable[[], None], seconds: float) -> None:
        while not self.over.wait(seconds):
            action()

    def await_users(self, users: list[Future[None]]) -> None:
        """If MinIO withholds an object of every job that is late, its locks are given the time to expire."""
        faults_end = time.time() + self.plan["seconds"]
        wait(users, self.plan["seconds"] + SETTLE_SECONDS)
        late = [job.name for job, user in zip(self.jobs, users, strict=True) if not user.done()]
        is_distributed = self.store.startswith("s3://") and len(minio.endpoints()) > 1
        if is_distributed and all(minio.withheld(self.store, job) for job in late):
            wait(users, faults_end + WITHHELD_SECONDS + RESUME_SECONDS - time.time())

    def run(self) -> None:
        """Returns when every job has stopped, or should have."""
        self.record.note("run", **self.plan)
        dice = Random(self.plan["seed"])
        routines: list[tuple[Callable[[], None], float]] = [
            (self.poll_jobs, 0.3),
            (self.poll_members, 1),
            (lambda: self.audit(dice), 0.7),
        ]
        routines += [(self.kill_feeders, 6.1), (self.ask_why, 3)]
        if self.store.startswith("s3://"):
            routines += [(partial(self.probe_store, job.name), 1) for job in self.jobs]
            routines += [(partial(self.probe_writes, endpoint), 0.3) for endpoint in minio.endpoints()]
        with ThreadPoolExecutor(4 * len(self.jobs) + len(routines)) as pool:
            background: list[Future[None]] = [pool.submit(self.repeat, *routine) for routine in routines]
            users = [pool.submit(self.use, job, pool) for job in self.jobs]
            try:
                self.await_users(users)
            finally:
                self.over.set()
                self.record.note("over")
                while wait(users + background, 1).not_done:
                    self.kill(self.clients)
        for task in users + background:
            task.result()

    def read_job(self, job: Job) -> None:
        events = (self.ask("events", job.name, "--json") or b"").splitlines()
        self.record.note("events", job=job.name, events=[json.loads(line) for line in events])
        for sink in job.sinks:
            self.read(job.name, sink)

    def read_everything(self) -> None:
        self.poll_jobs()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.read_job, self.jobs))
