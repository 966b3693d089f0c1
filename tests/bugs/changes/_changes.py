"""A small cluster of real `kahn` processes on a temporary directory store."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from _harness import verdicts, waits
from _harness.networks import network
from _harness.processes import end
from _harness.site import KAHN, Site


class Cluster(Site):
    # A script may set this module's KAHN.
    binary = property(lambda _: KAHN)

    def __init__(self, workers=2, flags=()):
        super().__init__()
        self.root, self.flags, self.workers, self.wanted = str(self.dir), list(flags), [], workers

    def __enter__(self):
        for _ in range(self.wanted):
            self.start_worker()
            self.until(lambda: os.path.exists(os.path.join(self.store, "kahn-store.json")))
        return self

    def path(self, *parts):
        return os.path.join(self.root, *parts)

    def spawn(self, *words, **more):
        return self.launch(KAHN, *words, **more)

    def start_worker(self):
        self.workers.append(worker := self.launch_worker(*self.flags, log="workers.log"))
        return worker

    def kill_workers(self):
        end(*self.workers)
        self.workers = []

    def run(self, *words, timeout=120, **more):
        done = self.call(*words, timeout=timeout, **more)
        done.text = done.said
        return done

    def write(self, described):
        self.count += 1
        return str(self.network_file(described, f"network-{self.count}.json"))

    def submit(self, described, *flags, check=True):
        return self.run("submit", self.write(described), *flags, check=check)

    def cat(self, job, sink):
        return self.run("cat", job, sink).stdout

    def until(self, condition, seconds=60, step=0.05):
        waits.until(condition, seconds, "the set-up did not get where it should", step)


def values(data, size=8):
    """The first word of each token."""
    return np.frombuffer(data, "<u8")[:: size // 8]


def jumps(numbers):
    """Where a count does not go up by one, as (from, to)."""
    at = np.flatnonzero(np.diff(numbers.astype(np.int64)) != 1)
    return [(int(numbers[i]), int(numbers[i + 1])) for i in at]


def conclude(faults, right):
    verdicts.conclude(faults, "; ".join(faults or []), right)
