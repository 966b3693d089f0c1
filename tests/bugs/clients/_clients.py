"""A site whose workers run Python stages."""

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

sys.path.append(str(Path(__file__).parents[1]))
from _harness import networks, waits
from _harness import site as sites
from _harness.site import KAHN
from _harness.verdicts import verdict as conclude


class Site(sites.Site):
    def __init__(self, binary=KAHN):
        super().__init__()
        self.binary, self.started = binary, self.children
        self.env |= {"KAHN_PYTHON": sys.executable, "KAHN": binary, "KAHN_OWNER": str(os.getpid())}
        self.env.pop("PYTHONHASHSEED", None)

    def write(self, name, text):
        path = self.dir / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return path

    def network(self, name, processes, channels=None, file=None, **more):
        """Writes a network file. With no channels, the processes are a chain."""
        document = networks.network(name, processes, channels or itertools.pairwise(processes), **more)
        return self.write(file or f"{name}.json", json.dumps(document))

    def kahn(self, *words, timeout=120, input=b""):
        return self.call(*words, check=False, timeout=timeout, input=input)

    def must(self, *words, **options):
        done = self.kahn(*words, **options)
        assert done.returncode == 0, (words, done.returncode, done.stderr.decode())
        return done.stdout

    def start(self, *words, program=None):
        return self.launch(program or self.binary, *words)

    def launch(self, *line, **more):
        return super().launch(*line, log=f"log{len(self.started)}.txt", **more)

    def python(self, *words, timeout=120):
        return self.execute(sys.executable, *words, check=False, text=True, timeout=timeout)

    def worker(self, *flags, threads=1, memory="1GiB"):
        return self.launch_worker("--allow-programs", *flags, threads=threads, memory=memory)

    def workers(self, count, **options):
        """Starts them one after another, so that the first is the leader."""
        started, before = [], len(self.listed())
        for number in range(count):
            started.append(self.worker(**options))
            until(lambda: len(self.listed()) > before + number)
        return started

    def listed(self):
        return self.members() if any(process.poll() is None for process in self.started) else []

    def status(self, job):
        done = self.kahn("status", job, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "sinks": {}}

    def saved(self, job, sink="out"):
        return self.status(job)["sinks"].get(sink, {}).get("saved_bytes", 0)


def until(condition, seconds=60, gap=0.05):
    return waits.until(condition, seconds, "a step of the set-up did not come about", gap)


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
