"""A small cluster of real `kahn` processes in a temporary folder, and ways to ask it how a job is."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness import waits
from _harness.networks import network
from _harness.ports import free_port
from _harness.site import KAHN, Site
from _harness.verdicts import conclude


def until(test, seconds, what, gap=0.2):
    return waits.until(test, seconds, f"no {what} in {seconds} s", gap)


class Cluster(Site):
    def __enter__(self):
        self.dir, self.workers = str(self.dir), {}
        self.kahn("init")
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
        super().__exit__()

    def launch(self, *line, **more):
        return super().launch(*line, start_new_session=True, **more)

    def kahn(self, *words, **more):
        done = self.call(*words, **more)
        done.out, done.err = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
        return done

    def spawn(self, *words, program=KAHN, **more):
        return self.launch(program, *words, **more)

    def worker(self, *flags, port=None, **more):
        address = f"127.0.0.1:{port or free_port()}"
        self.workers[address] = self.launch_worker("--listen", address, *flags, **more)
        until(lambda: address in self.kahn("workers", check=False).out, 30, "worker")
        return address

    def submit(self, name, processes, channels, *flags, check=True, **keys):
        file = self.network_file(network(name, processes, channels, **keys))
        return self.kahn("submit", file.name, *flags, check=check)

    def watch(self, *flags):
        self.port = free_port()
        self.watcher = self.spawn("watch", "--http", self.port, *flags)
        until(lambda: "watch at" in open(self.watcher.log).read(), 20, "server")

    def get(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://127.0.0.1:{self.port}{path}", timeout=30).read().decode()

    def page(self, job):
        return json.loads(self.get(f"/api/view?job={job}"))

    def metric_verdict(self, job):
        found = re.search(rf'kahn_job_verdict{{kahn_job="{job}",verdict="(\w+)"}} 1', self.get("/metrics"))
        return found and found[1]
