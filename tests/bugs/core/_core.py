"""A small cluster of `kahn worker` processes, and networks to run on it."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from collections import deque
from pathlib import Path

import numpy as np
from _model import G, M, digest, mix, model, port

sys.path.append(str(Path(__file__).parents[1]))
from _harness import verdicts
from _harness.processes import end as end_all
from _harness.site import KAHN, Site


class Net:
    def __init__(self, name="j", **top):
        self.d = {"name": name, "processes": {}, "channels": [], **top}

    def p(self, name, kind, **kw):
        self.d["processes"][name] = {"kind": kind, **{k: v for k, v in kw.items() if v is not None}}
        return name

    def c(self, a, b, **kw):
        self.d["channels"].append({"from": a, "to": b, **{k: v for k, v in kw.items() if v is not None}})

    def chain(self, *names, **kw):
        for a, b in itertools.pairwise(names):
            self.c(a, b, **kw)


class Cluster(Site):
    # A script may set this module's KAHN.
    binary = property(lambda _: KAHN)

    def __init__(self, env=None):
        super().__init__()
        self.dir, self.workers, self.n = str(self.dir), [], 0
        self.env |= env or {}

    def __exit__(self, *_):
        end_all(*self.workers)
        super().__exit__()

    def kahn(self, *words, timeout=60, text=True):
        return self.call(*words, check=False, timeout=timeout, text=text)

    def stop_when_asked(self, job, timeout):
        """A plain `stop`, and if that asks for it, one with `--drop-input`. The time is for both."""
        began, plain = time.time(), self.kahn("stop", job, timeout=timeout)
        if plain.returncode != 1 or "--drop-input" not in plain.stderr:
            return plain
        return self.kahn("stop", job, "--drop-input", timeout=began + timeout - time.time())

    def worker(self, memory="256MiB", threads=1, disk=None, extra=()):
        self.n += 1
        if disk:
            extra = [*extra, "--disk", disk if isinstance(disk, str) else f"{self.dir}/disk{self.n}"]
        worker = self.launch_worker(*extra, memory=memory, threads=threads, log=f"w{self.n}.log")
        worker.peak = 0
        self.workers.append(worker)
        return worker

    def submit(self, net, *flags):
        return self.kahn("submit", self.network_file(getattr(net, "d", net)), *flags)

    def status(self, job="j"):
        r = self.kahn("status", job, "--json")
        return json.loads(r.stdout) if r.stdout.strip() else {"state": "?", "sinks": {}, "cause": r.stderr}

    def events(self, job="j"):
        return super().events(job, check=False)

    def peaks(self):
        for w in self.workers:
            if w.poll() is None:
                try:
                    w.peak = max(
                        [w.peak]
                        + [
                            int(l.split()[1]) << 10
                            for l in open(f"/proc/{w.pid}/status")
                            if l.startswith("VmHWM")
                        ]
                    )
                except OSError:
                    pass
        return [w.peak for w in self.workers]

    def wait(self, job="j", timeout=60, each=None):
        end = time.time() + timeout
        while True:
            s = self.status(job)
            self.peaks()
            if s["state"] in STOPPED or time.time() > end:
                return s
            if each:
                each(s)
            time.sleep(0.1)

    def logs(self):
        return "".join(f"--- {w.log} rc={w.poll()}\n" + open(w.log).read()[-2500:] for w in self.workers)


STOPPED = ("finished", "deadlocked", "out_of_memory", "failed", "cancelled")


def brief(e):
    e = {k: v for k, v in e.items() if k != "waits"}
    for k in ("cycle", "chain"):
        if len(e.get(k) or []) > 12:
            e[k] = e[k][:6] + [f"..{len(e[k])}"]
    return json.dumps(e)[:700]


def lagged(n, size, skip, extra=10, tag=""):
    """docs/networks.md's `lagged`: one branch of a fork must hold `skip` tokens."""
    s, f, l, z, o = (x + tag for x in ("numbers", "split", "later", "pair", "out"))
    n.p(s, "count", tokens=skip + extra, size=size)
    n.p(f, "fork")
    n.p(l, "slice", skip=skip)
    n.p(z, "zip")
    n.p(o, "sink")
    n.chain(s, f, l, z, o)
    n.c(f + ".1", z + ".1")
    return n


def is_same(status, net):
    """Whether every sink has saved just what the model gives."""
    return all(
        (status["sinks"][k]["saved_bytes"], status["sinks"][k]["crc32"]) == digest(t)
        for k, t in model(net.d)["saved"].items()
    )


def verdict(is_right, text):
    verdicts.conclude(not is_right, text, text)
