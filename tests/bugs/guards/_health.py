"""A small cluster of real `kahn` processes, and ways to ask it how a job is."""

import json
import re
import sys
import time
import urllib.request

from _harness import waits
from _harness.networks import network
from _harness.ports import free_port
from _harness.site import KAHN, Site
from _harness.verdicts import conclude

CONTROL = "--control" in sys.argv


def until(test, seconds, what, gap=0.2):
    return waits.until(test, seconds, f"no {what} in {seconds} s", gap)


def slow(seconds, size=64):
    """A stage that takes so long over each token."""
    return {"kind": "command", "command": ["sh", "-c", f"sleep {seconds}; cat"], "size": size}


class Cluster(Site):
    def __enter__(self):
        self.workers = {}
        self.call("init")
        return self

    def worker(self, *flags, port=None, **more):
        address = f"127.0.0.1:{port or free_port()}"
        self.workers[address] = self.launch_worker("--listen", address, *flags, **more)
        until(lambda: address.encode() in self.call("workers", check=False).stdout, 30, "worker")
        return address

    def submit(self, name, processes, channels, *flags, check=True, **keys):
        file = self.network_file(network(name, processes, channels, **keys))
        return self.call("submit", file.name, *flags, check=check)

    def watch(self, *flags, **more):
        self.port = free_port()
        self.watcher = self.launch(KAHN, "watch", "--http", self.port, *flags, **more)
        until(lambda: "watch at" in open(self.watcher.log).read(), 20, "server")

    def get(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://127.0.0.1:{self.port}{path}", timeout=30).read().decode()

    def page(self, job):
        return json.loads(self.get(f"/api/view?job={job}"))

    def metrics(self):
        lines = [line.rsplit(" ", 1) for line in self.get("/metrics").splitlines() if line[0] != "#"]
        return {name: float(value) for name, value in lines}

    def metric_verdict(self, job):
        found = re.search(rf'kahn_job_verdict{{kahn_job="{job}",verdict="(\w+)"}} 1', self.get("/metrics"))
        return found and found[1]

    def look(self, job, bytes_a_second, sink="out"):
        """How late a paced job's saved output is at least, what `status` says of that, and both verdicts."""
        asked = time.time()
        status = self.status(job)
        late = asked - status["origin"] - status["sinks"][sink]["saved_bytes"] / bytes_a_second
        seen = late, status.get("behind_seconds"), status["verdict"]["health"], self.metric_verdict(job)
        print(
            f"{job}: {late:.1f} s late; status says {seen[1]} s, {status['verdict']}; metric: {seen[3]}",
            flush=True,
        )
        return seen
