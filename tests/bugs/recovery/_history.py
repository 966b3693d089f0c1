"""Workers on loopback with a directory store, for the scripts beside this file."""

import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _ports import free_port

KAHN = os.environ["KAHN"]


class Cluster:
    def __init__(self):
        self.folder = tempfile.mkdtemp(prefix="kahn-")
        self.env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("KAHN_", "AWS_")) and not k.lower().endswith("_proxy")
        }
        self.env["KAHN_STORE"] = f"{self.folder}/store"
        self.children, self.workers = [], {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def spawn(self, *line, **options):
        options.setdefault("stdin", subprocess.DEVNULL)
        options.setdefault("env", self.env)
        self.children.append(subprocess.Popen([str(word) for word in line], **options))
        return self.children[-1]

    def worker(self, *flags, memory="256MiB", level="info"):
        """Starts one, and returns its address."""
        log = f"{self.folder}/worker-{len(self.children)}.log"
        with open(log, "w") as file:
            child = self.spawn(
                KAHN,
                "worker",
                "--threads",
                1,
                "--memory",
                memory,
                *flags,
                stderr=file,
                env={**self.env, "KAHN_LOG": level},
            )
        child.log = log
        address = until(
            lambda: next((l.split()[-1] for l in open(log) if "listens on" in l), None),
            "a worker to start",
            step=0.01,
        )
        self.workers[address] = child
        return address

    def etcd(self):
        """Starts a lone member, and returns its port."""
        port, peer = free_port(), f"http://127.0.0.1:{free_port()}"
        url = f"http://127.0.0.1:{port}"
        self.spawn(
            "etcd",
            "--data-dir",
            f"{self.folder}/etcd",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
            "--listen-peer-urls",
            peer,
            "--initial-advertise-peer-urls",
            peer,
            "--initial-cluster",
            f"default={peer}",
            stderr=subprocess.DEVNULL,
        )
        return port

    def kahn(self, *words, timeout=60, **options):
        return subprocess.run(
            [KAHN, *map(str, words)], env=self.env, capture_output=True, timeout=timeout, **options
        )

    def submit(self, network, *flags):
        path = f"{self.folder}/{network['name']}.json"
        with open(path, "w") as file:
            json.dump(network, file)
        done = self.kahn("submit", path, *flags)
        assert done.returncode == 0, done.stderr

    def status(self, job):
        return json.loads(self.kahn("status", job, "--json").stdout)

    def saved(self, job):
        return sum(sink["saved_bytes"] for sink in self.status(job)["sinks"].values())

    def events(self, job):
        return [json.loads(line) for line in self.kahn("events", job, "--json").stdout.splitlines()]

    def leader(self):
        return next(
            w["address"]
            for w in json.loads(self.kahn("workers", "--json").stdout)["workers"]
            if w["is_leader"]
        )


def until(condition, what, seconds=30, step=0.1):
    deadline = time.time() + seconds
    while not (found := condition()):
        assert time.time() < deadline, f"gave up waiting for {what}"
        time.sleep(step)
    return found


def chain(name, groups, rate=100):
    """A paced source, a line of stages with one group each, and a sink."""
    processes = {"source": {"kind": "count", "rate": rate, "group": "g0"}}
    processes |= {f"add{n}": {"kind": "add", "group": f"g{n}"} for n in range(groups)}
    processes["out"] = {"kind": "sink", "group": f"g{groups - 1}"}
    names = list(processes)
    return {
        "name": name,
        "processes": processes,
        "channels": [{"from": a, "to": b} for a, b in itertools.pairwise(names)],
    }
