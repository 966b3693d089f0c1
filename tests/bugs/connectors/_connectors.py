"""A site whose workers run Python stages, with the package pointed at its store."""

import os
import sys

import kahn

from _harness import site as sites
from _harness.site import KAHN
from _harness.verdicts import verdict
from _harness.waits import comes_true, until


class Site(sites.Site):
    def __init__(self):
        super().__init__()
        self.env |= {"KAHN_PYTHON": sys.executable, "KAHN": KAHN, "KAHN_OWNER": str(os.getpid())}
        self.cluster = kahn.Cluster(self.store, binary=KAHN)

    def worker(self, *flags, threads=1, memory="1GiB"):
        return self.launch_worker("--allow-programs", *flags, threads=threads, memory=memory)


def trimmed(job, source):
    """Only a checkpoint moves this."""
    return job.status().json["live_sources"][source]["trimmed"]


def is_control():
    return "--control" in sys.argv
