#!/usr/bin/env python3
"""Times the commands that move data in and out, on small and large inputs, with no worker up.

    bench/interfaces.py
    eval "$(.ci/services start)"; bench/interfaces.py --s3     # also on etcd and S3

Each figure is the median of a few runs of the whole command, with a warm page cache.
"""

from __future__ import annotations

import argparse
import functools
import itertools
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster import KAHN, Json, cpu_model, kahn

MIB = 1 << 20
SINKS = 4000
Timings = Iterator[tuple[str, int, float]]


def seconds(*words: object, stdin: Path = Path(os.devnull), before: Callable[[], object] = list) -> float:
    times = []
    for _ in range(3):
        before()
        with stdin.open("rb") as given:
            start = time.perf_counter()
            subprocess.run([KAHN, *map(str, words)], stdin=given, stdout=subprocess.DEVNULL, check=True)
            times.append(time.perf_counter() - start)
    return statistics.median(times)


def chains(folder: Path, name: str, count: int, *stages: Json) -> Path:
    """Writes a network of `count` like chains, which end in the sinks `out_0`, `out_1` and so on."""
    names = [f"stage{index}_{{n}}" for index in range(len(stages))] + ["out_{n}"]
    network = {
        "name": name,
        "ranges": {"n": count},
        "processes": dict(zip(names, [*stages, {"kind": "sink"}], strict=True)),
        "channels": [{"from": start, "to": end} for start, end in itertools.pairwise(names)],
    }
    (folder / f"{name}.json").write_text(json.dumps(network))
    return folder / f"{name}.json"


def reading(folder: Path, store: list[str], size: int, history: int) -> Timings:
    jobs: list[tuple[str, str, int, Json]] = [
        ("small", "one sink of 8 kB", 1, {"tokens": 1000}),
        ("large", "one large sink", 1, {"tokens": size // MIB, "size": MIB}),
        (
            "wide",
            f"{SINKS} sinks, saved for {history} s",
            SINKS,
            {"tokens": 20 * history, "rate": 20, "size": 64},
        ),
    ]
    for job, label, sinks, source in jobs:
        kahn("run", chains(folder, job, sinks, {"kind": "count", **source}), "--workers", 4, *store)
        each = json.loads(kahn("status", job, "--json", *store))["sinks"]["out_0"]["saved_bytes"]
        files = folder / "exported"
        yield f"{label}: `status --json`", 0, seconds("status", job, "--json", *store)
        yield f"{label}: `events`", 0, seconds("events", job, *store)
        yield f"{label}: `cat` of a sink", each, seconds("cat", job, "out_0", *store)
        yield (
            f"{label}: `cat` of its last 8 bytes",
            0,
            seconds("cat", job, "out_0", "--offset", each - 8, *store),
        )
        yield f"{label}: `cat` of its first 8 bytes", 0, seconds("cat", job, "out_0", "--length", 8, *store)
        clear = functools.partial(shutil.rmtree, files, ignore_errors=True)
        for words in [["export"], ["export", "--no-sync"]]:
            took = seconds(*words, job, files, *store, before=clear)
            yield f"{label}: `{' '.join(words)}`", each * sinks, took
        clear()
        kahn("rm", job, *store)


def feeding(folder: Path, store: list[str], size: int) -> Timings:
    network, samples = chains(folder, "fed", 1, {"kind": "live", "size": MIB}), folder / "samples"

    def remove() -> None:
        kahn("cancel", "fed", *store)
        kahn("rm", "fed", *store)

    def renew() -> None:
        remove()
        kahn("submit", network, *store)

    kahn("submit", network, *store)
    for label, length in [("8 kB", 8000), ("a large file", size)]:
        samples.write_bytes(os.urandom(min(length, MIB)) * max(1, length // MIB))
        yield (
            f"`feed` of {label}",
            length,
            seconds("feed", "fed", "stage0_0", *store, stdin=samples, before=renew),
        )
    remove()
    samples.unlink()


def playing(folder: Path, size: int) -> Timings:
    for form in ["vdif", "dada"]:
        for label, length in [("one block", MIB // 2), ("a large file", size)]:
            kahn("observe", "--antennas", 1, "--seconds", length / 5e6, "--record", folder, "--format", form)
            path = folder / f"antenna_0.{form}"
            # The slice drops every block, so nothing is written.
            stages: list[Json] = [
                {"kind": "recording", "path": str(path)},
                {"kind": "slice", "skip": 1 << 60},
            ]
            network = chains(folder, "played", 1, *stages)
            yield f"{form.upper()}, {label}: `check`", 0, seconds("check", network)
            yield f"{form.upper()}, {label}: played", length, seconds("reference", network, folder / "played")
            path.unlink()


def show(heading: str, timings: Timings) -> None:
    print(f"\n| {heading} | time | rate |\n| --- | --- | --- |")
    for label, length, took in timings:
        rate = f"{length / took / 1e6:,.0f} MB/s" if length >= 10 * MIB else ""
        print(f"| {label} | {took * 1e3:,.0f} ms | {rate} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mib", type=int, default=1024, help="the size of a large input")
    parser.add_argument("--history", type=int, default=60, help="seconds for which the wide job saves")
    parser.add_argument("--s3", action="store_true", help="also use $KAHN_TEST_S3 and $KAHN_TEST_ETCD")
    options = parser.parse_args()
    size = options.mib * MIB
    print(cpu_model())
    with tempfile.TemporaryDirectory(prefix="kahn-bench-") as name:
        folder = Path(name)
        stores = {"directory": ["--store", str(folder / "store")]}
        if options.s3:
            stores["etcd and S3"] = ["--store", f"{os.environ['KAHN_TEST_S3']}/{uuid.uuid4().hex}"]
            kahn("init", "--etcd", os.environ["KAHN_TEST_ETCD"], *stores["etcd and S3"])
        for heading, store in stores.items():
            show(heading, reading(folder, store, size, options.history))
            show(heading, feeding(folder, store, size))
        show("recordings", playing(folder, size))


if __name__ == "__main__":
    main()
