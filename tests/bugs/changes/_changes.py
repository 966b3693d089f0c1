"""A small cluster of real `kahn` processes on a temporary directory store."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import numpy as np

KAHN = os.environ["KAHN"]


class Cluster:
    def __init__(self, workers=2, flags=()):
        self.root = tempfile.mkdtemp(prefix="kahn-")
        self.store = self.path("store")
        self.flags = list(flags)
        self.workers, self.children, self.files = [], [], 0
        self.wanted = workers

    def __enter__(self):
        for _ in range(self.wanted):
            self.start_worker()
            self.until(lambda: os.path.exists(os.path.join(self.store, "kahn-store.json")))
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def path(self, *parts):
        return os.path.join(self.root, *parts)

    def env(self):
        return {**os.environ, "KAHN_STORE": self.store}

    def spawn(self, *args, **options):
        child = subprocess.Popen([KAHN, *map(str, args)], env=self.env(), cwd=self.root, **options)
        self.children.append(child)
        return child

    def start_worker(self):
        with open(self.path("workers.log"), "ab") as log:
            flags = self.flags if "--memory" in self.flags else [*self.flags, "--memory", "512MiB"]
            worker = self.spawn("worker", "--threads", 1, *flags, stdout=log, stderr=log)
        self.workers.append(worker)
        return worker

    def kill_workers(self):
        for worker in self.workers:
            worker.send_signal(signal.SIGKILL)
            worker.wait()
        self.workers = []

    def run(self, *args, check=True, timeout=120, input=None):
        done = subprocess.run(
            [KAHN, *map(str, args)],
            env=self.env(),
            cwd=self.root,
            capture_output=True,
            timeout=timeout,
            input=input,
        )
        done.text = done.stderr.decode(errors="replace").strip()
        if check and done.returncode:
            raise RuntimeError(f"kahn {args} exited {done.returncode}: {done.text}")
        return done

    def write(self, network):
        self.files += 1
        path = self.path(f"network-{self.files}.json")
        with open(path, "w") as file:
            json.dump(network, file)
        return path

    def submit(self, network, *flags, check=True):
        return self.run("submit", self.write(network), *flags, check=check)

    def status(self, job):
        return json.loads(self.run("status", job, "--json").stdout)

    def saved(self, job, sink):
        return self.status(job)["sinks"][sink]["saved_bytes"]

    def events(self, job):
        return [json.loads(line) for line in self.run("events", job, "--json").stdout.splitlines()]

    def cat(self, job, sink):
        return self.run("cat", job, sink).stdout

    def until(self, condition, seconds=60, step=0.05):
        deadline = time.monotonic() + seconds
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError("the set-up did not get where it should")
            time.sleep(step)


def network(name, processes, channels, **more):
    """Channels are "a>b", or (that, {more keys})."""
    listed = []
    for channel in channels:
        ends, keys = (channel, {}) if isinstance(channel, str) else channel
        listed.append({"from": ends.split(">")[0], "to": ends.split(">")[1], **keys})
    return {"name": name, "processes": processes, "channels": listed, **more}


def values(data, size=8):
    """The first word of each token."""
    return np.frombuffer(data, "<u8")[:: size // 8]


def jumps(numbers):
    """Where a count does not go up by one, as (from, to)."""
    at = np.flatnonzero(np.diff(numbers.astype(np.int64)) != 1)
    return [(int(numbers[i]), int(numbers[i + 1])) for i in at]


def conclude(faults, right):
    print("WRONG: " + "; ".join(faults) if faults else "RIGHT: " + right)
    sys.exit(1 if faults else 0)
