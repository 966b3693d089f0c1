#!/usr/bin/env python3
"""Feeds a live source steadily through two workers on etcd and MinIO, and says whether anything grows.

It starts the servers with `.ci/services`. The report folder gets `samples.jsonl` and `verdict.txt`, which are kept
up to date. Exits 1 unless memory and space are flat and the sink has saved the bytes that were fed.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from cluster import KAHN, Cluster, Json, cluster

JOB = "night"
NETWORK = {
    "name": JOB,
    "processes": {
        "input": {"kind": "live", "size": "1KiB", "group": "near"},
        "out": {"kind": "sink", "group": "far"},
    },
    "channels": [{"from": "input", "to": "out"}],
}
SERVICES = Path(__file__).resolve().parents[1] / ".ci/services"
SAMPLE_SECONDS = 15
WRITES_A_SECOND = 20
USES = ("output", "chapters", "checkpoints", "journal")
# A figure is flat if its last quarter is within this factor of its second, give or take its slack.
FLAT_FACTOR = 1.25
SLACK = {"workers_mb": 4, "feeder_mb": 2, "etcd_keys": 200, "etcd_mb": 2} | {
    f"{use}_{unit}": slack
    for use in ("checkpoints", "journal", "other")
    for unit, slack in (("mb", 0.5), ("objects", 20))
}


@contextlib.contextmanager
def services(folder: Path) -> Iterator[None]:
    os.environ["KAHN_SERVICES_DIR"] = str(folder)
    exports = subprocess.check_output([SERVICES, "start"], text=True).split()
    os.environ.update(word.partition("=")[::2] for word in exports if word != "export")
    try:
        yield
    finally:
        subprocess.run([SERVICES, "stop"], check=True)


class Feeder:
    def __init__(self, workers: Cluster, seconds: float, rate: int) -> None:
        command = [KAHN, "feed", JOB, "input", "--store", workers.store]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
        self.bytes = self.crc32 = 0
        threading.Thread(target=self.feed, args=(seconds, rate), daemon=True).start()

    def feed(self, seconds: float, rate: int) -> None:
        assert self.process.stdin
        chance, start = random.Random(1), time.monotonic()
        with self.process.stdin as pipe:
            for write in range(int(seconds * WRITES_A_SECOND)):
                time.sleep(max(0, start + write / WRITES_A_SECOND - time.monotonic()))
                data = chance.randbytes(rate // WRITES_A_SECOND)
                self.bytes, self.crc32 = self.bytes + len(data), zlib.crc32(data, self.crc32)
                pipe.write(data)

    def resident_bytes(self) -> int:
        pages = Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]
        return int(pages) * os.sysconf("SC_PAGE_SIZE")


def bucket_space(bucket: Path) -> Counter[str]:
    """From MinIO's own disk, where an object is a folder with an `xl.meta`."""
    sizes: Counter[str] = Counter()
    for folder, _, names in os.walk(bucket):
        use = next((use for use in USES if use in Path(folder).parts), "other")
        sizes[f"{use}_objects"] += "xl.meta" in names
        sizes[f"{use}_folders"] += 1
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes[f"{use}_bytes"] += os.stat(f"{folder}/{name}").st_size
    return sizes


def etcdctl(*words: str) -> str:
    command = ["etcdctl", "--endpoints", os.environ["KAHN_TEST_ETCD"], "--write-out", "json", *words]
    return subprocess.check_output(command, text=True, env=os.environ | {"ETCDCTL_API": "3"})


def sample(workers: Cluster, feeder: Feeder, bucket: Path) -> Json:
    space, members = bucket_space(bucket), json.loads(etcdctl("endpoint", "status"))
    figures = {
        "workers_mb": sum(workers.memory_bytes("VmRSS")) / 1e6,
        "feeder_mb": feeder.resident_bytes() / 1e6,
        "etcd_keys": json.loads(etcdctl("get", "--prefix", "kahn/", "--keys-only"))["count"],
        "etcd_mb": max(member["Status"]["dbSize"] for member in members) / 1e6,
    }
    for use in (*USES, "other"):
        figures[f"{use}_mb"] = space[f"{use}_bytes"] / 1e6
        figures |= {f"{use}_{unit}": space[f"{use}_{unit}"] for unit in ("objects", "folders")}
    return figures


def verdict(samples: list[Json]) -> tuple[bool, str]:
    count = len(samples)
    quarters = [samples[count * q // 4 : count * (q + 1) // 4] or samples[-1:] for q in range(4)]
    lines, all_flat = [f"{'median of each quarter':56}{'peak':>9}"], True
    for name in samples[0]:
        medians = [statistics.median(sample[name] for sample in quarter) for quarter in quarters]
        flat = name in SLACK and medians[3] <= medians[1] * FLAT_FACTOR + SLACK[name]
        all_flat &= flat or name not in SLACK
        figures = "".join(f"{value:9.1f}" for value in [*medians, max(s[name] for s in samples)])
        lines.append(f"{name:20}{figures}  {'flat' if flat else 'GROWS' if name in SLACK else ''}")
    return all_flat, "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="a folder for the servers, the samples and the verdict")
    parser.add_argument("--minutes", type=float, default=70)
    parser.add_argument("--rate", type=int, default=100_000, help="bytes a second")
    options = parser.parse_args()
    report, samples = options.report.resolve(), []
    report.mkdir(parents=True, exist_ok=True)
    with services(report), cluster(0, memory="256MiB") as workers:
        workers.store = os.environ["KAHN_TEST_S3"] + "/soak"
        workers.call("init", "--etcd", os.environ["KAHN_TEST_ETCD"])
        workers.start_worker()
        workers.start_worker()
        workers.submit(NETWORK)
        feeder = Feeder(workers, options.minutes * 60, options.rate)
        while feeder.process.poll() is None:
            samples.append(sample(workers, feeder, report / "run/minio/kahn-test"))
            with (report / "samples.jsonl").open("a") as lines:
                print(json.dumps({"time": time.time(), **samples[-1]}), file=lines)
            (report / "verdict.txt").write_text(verdict(samples)[1])
            time.sleep(SAMPLE_SECONDS)
        if feeder.process.returncode or workers.wait(JOB):
            sys.exit("the feeder or the job failed")
        saved = subprocess.check_output([KAHN, "cat", JOB, "out", "--store", workers.store])
    flat, text = verdict(samples)
    same = (len(saved), zlib.crc32(saved)) == (feeder.bytes, feeder.crc32)
    text += f"{len(saved)} bytes saved: {'the same as' if same else 'DIFFERENT from'} those fed\n"
    (report / "verdict.txt").write_text(text)
    print(text, end="")
    sys.exit(not (flat and same))


if __name__ == "__main__":
    main()
