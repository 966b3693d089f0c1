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
from _harness import waits
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.proxy import Proxy
from _harness.site import KAHN, Site, address
from _harness.verdicts import verdict


class Cluster(Site):
    # A script may set this module's KAHN.
    binary = property(lambda _: KAHN)
    spawn = Site.launch

    def __init__(self):
        super().__init__()
        self.folder, self.workers = str(self.dir), {}

    def worker(self, *flags, memory="256MiB", level="info"):
        """Starts one, and returns its address."""
        child = self.launch_worker(*flags, memory=memory, env={"KAHN_LOG": level})
        self.workers[found := address(child)] = child
        return found

    def etcd(self):
        return Etcd(self).start().port

    def kahn(self, *words, check=False, **more):
        return self.call(*words, check=check, **more)

    def submit(self, described, *flags):
        self.call("submit", self.network_file(described), *flags)

    def saved(self, job):
        return sum(sink["saved_bytes"] for sink in self.status(job)["sinks"].values())


def until(condition, what, seconds=30, step=0.1):
    return waits.until(condition, seconds, f"gave up waiting for {what}", step)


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
