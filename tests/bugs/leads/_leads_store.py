"""A site with one store, whose job is named `job`."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from _harness import networks, verdicts, waits
from _harness import site as sites
from _harness.etcd import Etcd
from _harness.ports import free_port
from _harness.processes import end
from _harness.proxy import Proxy
from _harness.site import KAHN


def until(test, what, seconds=40, pause=0.05):
    return waits.until(test, seconds, what, pause)


def verdict(faults, right):
    verdicts.verdict("; ".join(filter(None, faults)), right)


def numbers(start, stop):
    return np.arange(start, stop, dtype="<u8").tobytes()


class Site(sites.Site):
    # A script may set this module's KAHN.
    binary = property(lambda _: KAHN)
    start, run, kill = sites.Site.launch, sites.Site.attempt, staticmethod(end)

    def __init__(self):
        super().__init__()
        self.store = self.dir / "store"

    def kahn(self, *words, **more):
        return self.run(KAHN, *words, **more)

    def worker(self, *flags, **more):
        return self.launch_worker(*flags, **{"env": {"KAHN_LOG": "info"}} | more)

    def status(self, job="job"):
        return super().status(job)

    def events(self, job="job"):
        return super().events(job)

    def saved(self, sink="out", job="job"):
        return super().saved(job, sink)

    def network(self, processes, channels, name="job", **more):
        self.count += 1
        return self.network_file(networks.network(name, processes, channels, **more), f"{self.count}.json")

    def etcd(self):
        return Etcd(self).start().port
