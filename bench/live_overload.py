#!/usr/bin/env python3
"""Sends three workers more antennas than they can process, and compares their pace with that after the antennas stop.

They share one core and use the portable kernels, which makes a few antennas too many.
Give `--antennas` so that the first pace is about two thirds.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

from cluster import KAHN, cluster, digest
from observation import BLOCK_SECONDS

JOB = "observation"
LISTENING = ("listen", "journal", "disk")
# Seconds of sky in which queues fill, and at the end empty.
EDGE = 7


def cpu_seconds(workers: list[subprocess.Popen[bytes]]) -> tuple[float, float]:
    """Of the threads that hold antennas, and of all others."""
    seconds = {True: 0.0, False: 0.0}
    for task in [task for worker in workers for task in Path(f"/proc/{worker.pid}/task").iterdir()]:
        with contextlib.suppress(OSError):
            is_listening = (task / "comm").read_text().strip() in LISTENING
            seconds[is_listening] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds[True], seconds[False]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--antennas", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=50)
    parser.add_argument("--disk-size", default="4GB")
    options = parser.parse_args()
    sky = [f"--antennas={options.antennas}", f"--seconds={options.seconds}"]
    with cluster(0, memory="2GiB") as workers:
        os.environ["KAHN_ISA"] = "portable"
        for port in range(7400, 7403):
            disk = ["--disk", str(workers.folder / str(port)), "--disk-size", options.disk_size]
            workers.flags = ["--listen", f"127.0.0.1:{port}", *disk]
            workers.start_worker(core=max(os.sched_getaffinity(0)))
        del os.environ["KAHN_ISA"]
        time.sleep(3)
        workers.call("map", sky[0], "--senders", "127.0.0.1", "--lateness", 2)
        workers.call("observe", "--live", "--submit", "--no-balancing", *sky)
        sender = subprocess.Popen(
            [KAHN, "observe", "--live", "--send=127.0.0.1", "--store", workers.store, *sky]
        )
        looks: dict[bool, list[tuple[float, ...]]] = {True: [], False: []}
        while (status := workers.status(JOB))["stopped_at"] is None:
            done = status["sinks"]["verdicts"]["saved_bytes"] * BLOCK_SECONDS
            phase = looks[sender.poll() is None]
            if EDGE < done < options.seconds - EDGE and (not phase or done > phase[-1][0]):
                phase.append((done, time.time(), *cpu_seconds(workers.workers)))
                print(f"{done:5.1f} s of sky done; disks: {json.dumps(status['disks'])}")
            time.sleep(0.5)
    for name, phase in zip(("under overload", "catching up"), looks.values(), strict=True):
        done, seconds, listening, cpu = (
            last - first for first, last in zip(phase[0], phase[-1], strict=True)
        )
        print(
            f"{name}: {done / seconds:.2f} times real time, with {listening / seconds:.2f} of the core for listening "
            f"and {cpu / seconds:.2f} for the pipeline, which did {done / cpu:.2f} s of sky in a second of it"
        )
    gaps = sum(source["gap_bytes"] for source in status["live_sources"].values())
    print(f"{status['state']}, with {gaps} bytes of gaps and the digest {digest(status)}")


if __name__ == "__main__":
    main()
