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
from _ports import free_port

KAHN = os.environ["KAHN"]


def until(test, seconds, what, gap=0.2):
    deadline = time.time() + seconds
    while not (found := test()):
        if time.time() > deadline:
            raise TimeoutError(f"no {what} in {seconds} s")
        time.sleep(gap)
    return found


def conclude(is_wrong, wrong, right):
    print(f"WRONG: {wrong}" if is_wrong else f"RIGHT: {right}")
    sys.exit(1 if is_wrong else 0)


class Cluster:
    def __enter__(self):
        self.dir = tempfile.mkdtemp(prefix="kahn-test-")
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("KAHN_", "AWS_"))}
        self.env["KAHN_STORE"] = self.store = f"{self.dir}/store"
        self.children, self.workers = [], {}
        self.kahn("init")
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def kahn(self, *words, check=True, timeout=60, **more):
        done = subprocess.run(
            [KAHN, *map(str, words)], env=self.env, cwd=self.dir, capture_output=True, timeout=timeout, **more
        )
        done.out, done.err = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
        if check and done.returncode:
            raise RuntimeError(f"kahn {words} exits {done.returncode}: {done.err}")
        return done

    def spawn(self, *words, program=KAHN, **more):
        log = f"{self.dir}/{len(self.children)}.log"
        with open(log, "wb") as file:
            options = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file, "env": self.env, **more}
            child = subprocess.Popen(
                [program, *map(str, words)], cwd=self.dir, start_new_session=True, **options
            )
        child.log = log
        self.children.append(child)
        return child

    def worker(self, *flags, port=None, memory="512MiB", threads=1):
        address = f"127.0.0.1:{port or free_port()}"
        self.workers[address] = self.spawn(
            "worker", "--listen", address, "--threads", threads, "--memory", memory, *flags
        )
        until(lambda: address in self.kahn("workers", check=False).out, 30, "worker")
        return address

    def leader(self):
        return next(
            w["address"] for w in json.loads(self.kahn("workers", "--json").out)["workers"] if w["is_leader"]
        )

    def submit(self, name, processes, channels, *flags, check=True, **keys):
        links = [link if isinstance(link, dict) else {"from": link[0], "to": link[1]} for link in channels]
        with open(f"{self.dir}/{name}.json", "w") as file:
            json.dump({"name": name, "processes": processes, "channels": links, **keys}, file)
        return self.kahn("submit", f"{name}.json", *flags, check=check)

    def status(self, job):
        return json.loads(self.kahn("status", job, "--json").out)

    def events(self, job):
        return [json.loads(line) for line in self.kahn("events", job, "--json").out.splitlines()]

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
