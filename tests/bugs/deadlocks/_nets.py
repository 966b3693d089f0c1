"""Short forms for networks, and for a few workers that run them."""

import json
import time
from collections import Counter

from _harness.site import Site

STOPPED = ("finished", "deadlocked", "out_of_memory", "failed", "cancelled")


class Net:
    """Ports are numbered in the order in which they are connected."""

    def __init__(self, name="j", **top):
        self.d = {"name": name, "processes": {}, "channels": [], **top}
        self.outs, self.ins = Counter(), Counter()

    def add(self, kind, *inputs, name=None, **params):
        name = name or f"{kind}{len(self.d['processes'])}"
        self.d["processes"][name] = {"kind": kind, **{k: v for k, v in params.items() if v is not None}}
        for writer in inputs:
            self.connect(writer, name)
        return name

    def connect(self, writer, reader, **options):
        ends = {"from": f"{writer}.{self.outs[writer]}", "to": f"{reader}.{self.ins[reader]}"}
        self.d["channels"].append(ends | options)
        self.outs[writer] += 1
        self.ins[reader] += 1


class Cluster(Site):
    def __init__(self):
        super().__init__()
        self.workers = []

    def start(self, count, memory="256MiB", threads=1, disk=None):
        for _ in range(count):
            n = len(self.workers)
            flags = ["--disk", self.dir / f"disk{n}", "--disk-size", disk] if disk else []
            self.workers.append(self.launch_worker(*flags, memory=memory, threads=threads, log=f"w{n}.log"))
            self.workers[-1].peak = 0
        self.await_workers(sum(worker.poll() is None for worker in self.workers))

    def submit(self, net, *flags, **more):
        return self.call("submit", self.network_file(net.d), *flags, **more)

    def peaks(self):
        """The most resident memory that each worker has had, in MiB."""
        for worker in self.workers:
            if worker.poll() is None:
                for line in open(f"/proc/{worker.pid}/status"):
                    if line.startswith("VmHWM"):
                        worker.peak = max(worker.peak, int(line.split()[1]) >> 10)
        return [worker.peak for worker in self.workers]

    def wait(self, seconds, job="j", pause=0.25):
        """The job's status once it has stopped, or the time is up."""
        end = time.time() + seconds
        while True:
            status = self.status(job)
            self.peaks()
            if status["state"] in STOPPED or time.time() > end:
                return status
            time.sleep(pause)

    def panics(self):
        lines = [
            line for worker in self.workers for line in worker.log.read_text(errors="replace").splitlines()
        ]
        return [" ".join(lines[at : at + 2])[:400] for at, line in enumerate(lines) if "panicked" in line]

    def overview(self):
        return json.loads(self.call("workers", "--json").stdout)
