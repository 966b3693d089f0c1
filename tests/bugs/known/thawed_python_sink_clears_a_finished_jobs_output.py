"""A worker is frozen with all its child processes, as by `docker pause`, while its Python sink connects for a fresh start.
Another worker then runs the job to its end. The first is thawed.

Right: the finished job's output stays. Control: only the worker's own process is frozen.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import kahn
import numpy as np

from connectors._connectors import Site, is_control, until, verdict


class Rows(kahn.Sink):
    numbers = kahn.In(np.uint64, 1)

    def __init__(self, path):
        self.path = path

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        Path(f"{self.path}.connecting").touch()
        time.sleep(1)
        self.file = os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC * fresh)

    def fire(self, state, numbers):
        os.pwrite(self.file, numbers.tobytes(), 8 * state.position)
        state.position += 1

    def sync(self, state):
        os.fsync(self.file)


def family(pid):
    children = [
        int(it) for path in Path(f"/proc/{pid}/task").glob("*/children") for it in path.read_text().split()
    ]
    return [pid, *(it for child in children for it in family(child))]


with Site() as site:
    path, first = site.dir / "rows", site.worker()
    network = kahn.Network("rows")
    network.chain(network.add("numbers", "count", tokens=100), network.add("rows", Rows(str(path))))
    job = site.cluster.submit(network)
    until(Path(f"{path}.connecting").exists, 30, "the sink connects", 0.01)
    frozen = [first.pid] if is_control() else family(first.pid)
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    site.worker()
    job.wait(60)
    before = path.stat().st_size
    for pid in frozen:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    time.sleep(3)
    print(f"{len(frozen)} processes were frozen; the first worker's exit code is {first.poll()}")
    verdict(
        path.stat().st_size != 800
        and f"the job finished with {before} bytes, and its file now has {path.stat().st_size}",
        "the output stays",
    )
