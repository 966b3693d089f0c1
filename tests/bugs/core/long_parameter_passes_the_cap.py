#!/usr/bin/env python3
"""An 8 MB network file, nearly all one list of weights. The worker may run or refuse it, but not pass its cap."""

import json
import os
import subprocess
import sys
import tempfile

KAHN = os.environ["KAHN"]


class Net:
    def __init__(self, name, capacity=None):
        self.json = {"name": name, "processes": {}, "channels": []}
        if capacity:
            self.json["capacity"] = capacity
        self.outs, self.ins = {}, {}

    def add(self, kind, *inputs, name=None, **params):
        name = name or f"{kind}{len(self.json['processes'])}"
        self.json["processes"][name] = {"kind": kind, **params}
        for writer in inputs:
            self.connect(writer, name)
        return name

    def connect(self, writer, reader, **options):
        o, i = self.outs.get(writer, 0), self.ins.get(reader, 0)
        self.json["channels"].append({"from": f"{writer}.{o}", "to": f"{reader}.{i}", **options})
        self.outs[writer], self.ins[reader] = o + 1, i + 1


class Cluster:
    def __init__(self, workers, memory, threads=1):
        self.folder = tempfile.TemporaryDirectory()
        self.store = ["--store", os.path.join(self.folder.name, "store")]
        words = [KAHN, "worker", "--threads", str(threads), "--memory", memory, *self.store]
        quiet = subprocess.DEVNULL
        self.start = lambda: subprocess.Popen(words, stdin=quiet, stdout=quiet, stderr=quiet)
        self.workers = [self.start() for _ in range(workers)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for worker in self.workers:
            worker.kill()
            worker.wait()
        self.folder.cleanup()

    def call(self, *words, timeout=30):
        return subprocess.run([KAHN, *words, *self.store], capture_output=True, timeout=timeout)

    def submit(self, net, *flags, must=True):
        file = os.path.join(self.folder.name, net.json["name"] + ".json")
        with open(file, "w") as out:
            json.dump(net.json, out, separators=(",", ":"))
        done = self.call("submit", file, "--workers", str(len(self.workers)), *flags)
        if must and done.returncode:
            finish(False, f"submit exited {done.returncode}")
        return done.returncode

    def wait(self, job, seconds):
        """The exit code of `kahn wait`, or None if the job has not stopped in time."""
        try:
            return self.call("wait", job, timeout=seconds).returncode
        except subprocess.TimeoutExpired:
            return None

    def status(self, job):
        return json.loads(self.call("status", job, "--json").stdout)

    def events(self, job, kind):
        every = map(json.loads, self.call("events", job, "--json").stdout.splitlines())
        return [event for event in every if event["event"] == kind]

    def peak_mib(self):
        lines = [l for w in self.workers if w.poll() is None for l in open(f"/proc/{w.pid}/status")]
        return max(int(l.split()[1]) for l in lines if l.startswith("VmHWM")) / 1024

    def cpu_seconds(self):
        stats = [open(f"/proc/{w.pid}/stat").read().rsplit(")", 1)[1].split() for w in self.workers]
        return sum(int(s[11]) + int(s[12]) for s in stats) / os.sysconf("SC_CLK_TCK")


def finish(right, saw):
    print(("RIGHT: " if right else "WRONG: ") + saw)
    sys.exit(0 if right else 1)


net = Net("weights")
net.add("sink", net.add("random", tokens=10, weights=[1] * 4_000_000), name="out")

with Cluster(1, "256MiB") as cluster:
    refused = cluster.submit(net, must=False)
    code = refused or cluster.wait("weights", 60)
    peak = cluster.peak_mib()
    finish(code in (0, 2, 4) and peak <= 256, f"the worker reached {peak:.0f} of 256 MiB; exit code {code}")
