"""A small harness: a temporary folder with a directory store, workers that are ended by their ids, and commands."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KAHN = os.environ["KAHN"]


class Site:
    def __init__(self, binary=KAHN):
        self.binary = binary
        self.dir = Path(tempfile.mkdtemp(prefix="kahn-case-"))
        self.store = str(self.dir / "store")
        self.env = {**os.environ, "KAHN_STORE": self.store, "KAHN_PYTHON": sys.executable, "KAHN": binary}
        self.env["KAHN_OWNER"] = str(os.getpid())
        self.env.pop("PYTHONHASHSEED", None)
        self.started = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            if process.poll() is None:
                process.kill()
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def write(self, name, text):
        path = self.dir / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return path

    def network(self, name, processes, channels=None, file=None, **more):
        """Writes a network file. With no channels, the processes are a chain."""
        names = list(processes)
        channels = [{"from": a, "to": b} for a, b in channels or itertools.pairwise(names)]
        document = {"name": name, "processes": processes, "channels": channels, **more}
        return self.write(file or f"{name}.json", json.dumps(document))

    def kahn(self, *words, timeout=120, input=b""):
        return subprocess.run(
            [self.binary, *map(str, words)],
            cwd=self.dir,
            env=self.env,
            input=input,
            capture_output=True,
            timeout=timeout,
        )

    def must(self, *words, **options):
        done = self.kahn(*words, **options)
        assert done.returncode == 0, (words, done.returncode, done.stderr.decode())
        return done.stdout

    def start(self, *words, program=None):
        log = open(self.dir / f"log{len(self.started)}.txt", "wb")
        process = subprocess.Popen(
            [program or self.binary, *map(str, words)],
            cwd=self.dir,
            env=self.env,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        self.started.append(process)
        return process

    def python(self, *words, timeout=120):
        return subprocess.run(
            [sys.executable, *map(str, words)],
            cwd=self.dir,
            env=self.env,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def worker(self, *flags, threads=1, memory="1GiB"):
        return self.start("worker", "--threads", threads, "--memory", memory, "--allow-programs", *flags)

    def workers(self, count, **options):
        """Starts them one after another, so that the first is the leader."""
        started, before = [], len(self.listed())
        for number in range(count):
            started.append(self.worker(**options))
            until(lambda: len(self.listed()) > before + number)
        return started

    def listed(self):
        if not any(process.poll() is None for process in self.started):
            return []
        done = self.kahn("workers", "--json")
        return json.loads(done.stdout)["workers"] if done.returncode == 0 else []

    def status(self, job):
        done = self.kahn("status", job, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "sinks": {}}

    def saved(self, job, sink="out"):
        return self.status(job)["sinks"].get(sink, {}).get("saved_bytes", 0)

    def events(self, job):
        return [json.loads(line) for line in self.must("events", job, "--json").splitlines()]


def until(condition, seconds=60, gap=0.05):
    end = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > end:
            raise TimeoutError("a step of the set-up did not come about")
        time.sleep(gap)
    return value


def children(pid):
    found = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            found += map(int, (task / "children").read_text().split())
        except OSError:
            pass
    return found


def interpreters(worker):
    """The Python processes that a worker has started."""

    def is_python(pid):
        try:
            return b"kahn.stages.host" in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    return list(filter(is_python, children(worker.pid)))


def conclude(wrong, right):
    print(f"WRONG: {wrong}" if wrong else f"RIGHT: {right}")
    sys.exit(1 if wrong else 0)
