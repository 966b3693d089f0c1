"""Times light Python stages by turns with Bytewax, and the rate and delay of each way in and out of a job.

    python bench/events.py peer --python PYTHON_WITH_BYTEWAX [--seed 1] [--only keyed]
    python bench/events.py interfaces

There is one worker of one thread, on a directory. A rate is over the job's whole run, with its start. Each figure is the
median of three runs, and then the worst.
"""

import argparse
import contextlib
import functools
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import kahn
import numpy as np
from numpy.typing import NDArray

from cluster import KAHN, cpu_model

ONE = np.uint64(1)
TURNS = 3
KEYS = 50_000
Work = tuple[str, int, Callable[[], tuple[float, int]], list[object]]
"""A name, its tokens, a run in kahn that gives its seconds and a checksum, and the peer's arguments."""


class Add(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def fire(self, state: SimpleNamespace, values: NDArray[np.uint64]) -> None:
        self.out.write(values + ONE)


class Totals(kahn.Stage):
    line = kahn.In(np.uint8)
    out = kahn.Out(np.int64, shape=1)

    def start(self, state: SimpleNamespace) -> None:
        state.totals = {}

    def fire(self, state: SimpleNamespace, line: NDArray[np.uint8]) -> None:
        event = json.loads(line.tobytes().decode())
        total = state.totals[event["user"]] = state.totals.get(event["user"], 0) + event["price"]
        self.out.write(total)


Stage = Callable[[kahn.Network, str], Any]
STAGES: dict[str, Stage] = {
    "Rust stage": lambda network, name: network.add(name, "add"),
    "Python stage": lambda network, name: network.add(name, Add()),
    "command": lambda network, name: network.add(name, "command", command=["cat"], size="1MiB"),
}


@contextlib.contextmanager
def started() -> Iterator[tuple[kahn.Cluster, Path]]:
    with tempfile.TemporaryDirectory(prefix="kahn-bench-") as folder:
        cluster = kahn.Cluster(Path(folder) / "store", binary=KAHN)
        with cluster.local_workers(1, threads=1):
            yield cluster, Path(folder)


def run(cluster: kahn.Cluster, network: kahn.Network) -> tuple[float, NDArray[np.int64]]:
    job = cluster.submit(network)
    status, saved = job.wait().json, job.read("out", np.int64)
    job.remove()
    return status["stopped_at"] - status["origin"], saved


def chain(cluster: kahn.Cluster, stage: Stage, count: int, size: int, depth: int = 1) -> tuple[float, int]:
    """Only the last token is saved."""
    network = kahn.Network("chain")
    stages = [stage(network, f"stage{number}") for number in range(depth)]
    ends = network.add("last", "slice", skip=count - 1), network.add("out", "sink")
    network.chain(network.add("in", "count", tokens=count, size=size), *stages, *ends)
    seconds, saved = run(cluster, network)
    assert saved.nbytes == size
    return seconds, int(saved[0])


def keyed(cluster: kahn.Cluster, path: Path) -> tuple[float, int]:
    network = kahn.Network("keyed")
    source = network.add("in", "read_lines", path=str(path))
    network.chain(source, network.add("totals", Totals()), network.add("out", "sink"))
    seconds, saved = run(cluster, network)
    return seconds, int(saved.sum())


def works(cluster: kahn.Cluster, folder: Path, seed: int) -> Iterator[Work]:
    sizes = [(8, 2_000_000), (200, 2_000_000), (4 << 10, 1_000_000), (48 << 10, 100_000), (512 << 10, 10_000)]
    for depth, (size, count) in [*((1, it) for it in sizes), (4, sizes[0]), (4, sizes[-1])]:
        count //= 1 + depth // 2
        own = functools.partial(chain, cluster, STAGES["Python stage"], count, size, depth)
        yield f"{size} B, {depth} deep", count, own, ["chain", count, size, depth]
    random, path, count = np.random.default_rng(seed), folder / "lines", 1_000_000
    events = zip(random.zipf(1.2, count) % KEYS, random.integers(1, 5000, count), strict=True)
    path.write_text("".join(f'{{"user": "u{user}", "price": {price}}}\n' for user, price in events))
    yield "keyed lines", count, functools.partial(keyed, cluster, path), ["keyed", path]


def figure(values: list[float], worst: Callable[[list[float]], float] = max) -> str:
    middle, last = (float(f"{it:.3g}") for it in (statistics.median(values), worst(values)))
    return f"{middle:,.9g} ({last:,.9g})"


def against_peer(python: str, seed: int, only: str) -> None:
    print("| µs a token | kahn | Bytewax |\n| --- | --- | --- |")
    with started() as (cluster, folder):
        for name, count, own, arguments in works(cluster, folder, seed):
            if only not in name:
                continue
            ours, theirs = [], []
            for _ in range(TURNS):
                seconds, checksum = own()
                command = [python, str(Path(__file__).with_name("events_peer.py")), *map(str, arguments)]
                their_seconds, their_checksum = subprocess.check_output(command, text=True).split()
                assert checksum == int(their_checksum)
                ours.append(seconds / count * 1e6)
                theirs.append(float(their_seconds) / count * 1e6)
            print(f"| {name} | {figure(ours)} | {figure(theirs)} |", flush=True)


def seconds_of(action: Callable[[], object]) -> float:
    began = time.perf_counter()
    action()
    return time.perf_counter() - began


def live(cluster: kahn.Cluster, size: int, *stages: Stage) -> kahn.Job:
    network = kahn.Network("live")
    between = [stage(network, "stage") for stage in stages]
    network.chain(network.add("in", "live", size=size), *between, network.add("out", "sink"))
    return cluster.submit(network)


def delays(cluster: kahn.Cluster, size: int, *stages: Stage) -> tuple[float, float]:
    """A lone token's median milliseconds until `feed` has made it durable, and until `cat --follow` has given it."""
    job, fed, saved = live(cluster, size, *stages), [], []
    rows = job.stream("out", ("u1", size), follow=True)
    with job.feed("in") as feeder:
        for _ in range(20):
            fed.append(seconds_of(lambda: (feeder.write(bytes(size)), feeder.flush())))
            saved.append(fed[-1] + seconds_of(lambda: next(rows)))
            time.sleep(0.1)
    assert not list(rows)
    job.wait()
    job.remove()
    return 1e3 * statistics.median(fed), 1e3 * statistics.median(saved)


def edges(cluster: kahn.Cluster, size: int, count: int) -> tuple[float, float, float]:
    """The seconds to feed so many tokens one by one, to read them all, and to read the last."""
    job, token = live(cluster, size), np.random.default_rng().bytes(size)
    with job.feed("in") as feeder:
        feeding = seconds_of(lambda: ([feeder.write(token) for _ in range(count)], feeder.flush()))
    job.wait()
    whole, last = (seconds_of(functools.partial(job.read, "out", ("u1", size), first)) for first in (0, -1))
    job.remove()
    return feeding, whole, last


def interfaces() -> None:
    print("| interface | token | tokens a second | delay in ms |\n| --- | --- | --- | --- |")
    cases = [(8, [100_000_000, 1_000_000, 1000], 1_000_000), (512 << 10, [50_000, 5000, 500], 500)]
    with started() as (cluster, _):
        for size, counts, fed in cases:

            def show(name: str, rates: list[float], delays: list[float], size: int = size) -> None:
                print(f"| {name} | {size} B | {figure(rates, min)} | {figure(delays)} |", flush=True)

            for (name, stage), count in zip(STAGES.items(), counts, strict=True):
                rates = [count / chain(cluster, stage, count, size)[0] for _ in range(TURNS)]
                show(name, rates, [delays(cluster, size, stage)[1] for _ in range(TURNS)])
            times = [edges(cluster, size, fed) for _ in range(TURNS)]
            show("feed", [fed / it[0] for it in times], [delays(cluster, size)[0] for _ in range(TURNS)])
            show("cat", [fed / it[1] for it in times], [1e3 * it[2] for it in times])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", choices=["peer", "interfaces"])
    parser.add_argument("--python", default="python3", help="one that has Bytewax and NumPy")
    parser.add_argument("--seed", type=int, default=1, help="for the keyed lines")
    parser.add_argument("--only", default="", help="a part of the works' names")
    options = parser.parse_args()
    print(cpu_model())
    if options.part == "peer":
        against_peer(options.python, options.seed, options.only)
    else:
        interfaces()


if __name__ == "__main__":
    main()
