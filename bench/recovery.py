#!/usr/bin/env python3
"""Measures how long a light job saves nothing after `kill -9`, as a reader of its sinks sees it.

Four workers are busy and one is spare. Every byte that the readers get is checked.
"""

from __future__ import annotations

import argparse
import signal
import struct
import subprocess
import sys
import threading
import time
from itertools import count

from cluster import KAHN, Cluster, Json, cluster, cpu_model

BUSY = 4
TOKENS_PER_SECOND = 2000


def network() -> Json:
    """Each pipeline starts on one worker and ends on the next."""
    processes: Json = {}
    channels = []
    for n in range(BUSY):
        processes[f"count_{n}"] = {"kind": "count", "rate": TOKENS_PER_SECOND, "group": str(n)}
        processes[f"add_{n}"] = {"kind": "add", "group": str((n + 1) % BUSY)}
        processes[f"sink_{n}"] = {"kind": "sink", "group": str((n + 1) % BUSY)}
        channels += [{"from": f"count_{n}", "to": f"add_{n}"}, {"from": f"add_{n}", "to": f"sink_{n}"}]
    return {"name": "job", "processes": processes, "channels": channels}


class Reader(threading.Thread):
    """Follows a sink, and notes when each token was first seen as saved."""

    def __init__(self, workers: Cluster, sink: str) -> None:
        super().__init__(daemon=True)
        command = [KAHN, "cat", "job", sink, "--follow", "--store", workers.store]
        self.cat = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.seen: list[float] = []
        self.is_right = True
        self.start()

    def run(self) -> None:
        assert self.cat.stdout
        for value in count(1):
            if not (token := self.cat.stdout.read(8)):
                return
            self.is_right &= token == struct.pack("<Q", value)
            self.seen.append(time.time())

    def first_saved_after(self, moment: float, origin: float) -> float:
        """When it saw a token that its source cannot have written before `moment`."""
        token = int((moment - origin) * TOKENS_PER_SECOND) + 20
        while len(self.seen) <= token:
            time.sleep(0.01)
        return self.seen[token]


def pause(blow: signal.Signals, hit_leader: bool) -> float:
    with cluster(1) as workers:
        # The first worker leads. It is the spare only if more are up when the job is placed.
        time.sleep(0.3)
        for _ in range(BUSY - 1):
            workers.start_worker()
        workers.submit(network())
        readers = [Reader(workers, f"sink_{n}") for n in range(BUSY)]
        try:
            while not all(reader.seen for reader in readers):
                time.sleep(0.01)
            workers.start_worker()
            time.sleep(2)
            origin, struck = workers.status("job")["origin"], time.time()
            workers.workers[0 if hit_leader else 1].send_signal(blow)
            seconds = max(reader.first_saved_after(struck, origin) for reader in readers) - struck
            time.sleep(0.5)
        finally:
            for reader in readers:
                reader.cat.kill()
                reader.cat.wait()
        if not all(reader.is_right for reader in readers):
            sys.exit("a sink saved the wrong bytes")
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument(
        "--freeze", action="store_true", help="stop the worker instead, so that it fails silently"
    )
    options = parser.parse_args()
    print(cpu_model())
    blow = signal.SIGSTOP if options.freeze else signal.SIGKILL
    for victim, hit_leader in [("a worker", False), ("the leader", True)]:
        seconds = sorted(pause(blow, hit_leader) for _ in range(options.runs))
        print(f"{victim}: every sink saves again after {', '.join(f'{each:.2f}' for each in seconds)} s")


if __name__ == "__main__":
    main()
