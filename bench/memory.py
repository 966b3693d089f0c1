#!/usr/bin/env python3
"""Tries to push workers past `--memory`, and jobs that should fit out of it.

Every scene runs on real workers, and every sink is checked against `kahn reference`.

    bench/memory.py                    all the scenes
    bench/memory.py half largest-8     those whose names start like this
    bench/memory.py --s3 restore       on the services that `.ci/services start` exports
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from cluster import KAHN, Cluster, Json, cluster, kahn
from deadlock_networks import FOREVER, KIB, MIB, Builder

SIZES = [8, 1000, 1032, 2504, 20 * KIB, 64 * KIB, 70_000, 600_000]
EXIT_CODES = {"finished": 0, "out_of_memory": 4}


class Network:
    """Backlogs, and what fills them."""

    def __init__(self, name: str = "job") -> None:
        self.name, self.builder = name, Builder(None)

    @property
    def json(self) -> Json:
        return self.builder.save() | {"name": self.name}

    def add(self, kind: str, *inputs: str, **params: Any) -> str:
        return self.builder.add(kind, inputs, **params)

    def delay(self, stream: str, tokens: int, seconds: float = 0) -> tuple[str, str]:
        """Returns a verdict on that many tokens, which comes no sooner than `seconds`, and the tokens."""
        fork = self.add("fork", stream)
        verdict = self.add("zip", fork, counts=[tokens])
        if seconds:
            verdict = self.add("zip", verdict, self.add("count", tokens=2, rate=1 / seconds), counts=[1, 2])
        return verdict, fork

    def backlog(self, stream: str, tokens: int, seconds: float = 0) -> str:
        """One token, which needs that many of the stream to wait in one queue."""
        return self.add("zip", *self.delay(stream, tokens, seconds), counts=[1, tokens])

    def fresh_backlog(self, size: int, total: float, seconds: float = 0, after: str | None = None) -> str:
        tokens = int(total) // size
        stream = self.add("count", tokens=tokens, size=size)
        if after:
            stream = self.add(
                "select", self.add("repeat", self.add("map", after, mul=0), times=tokens), stream
            )
        return self.backlog(stream, tokens, seconds)

    def save(self, stream: str) -> Network:
        self.add("sink", stream)
        return self


class Bench:
    """One scene's workers, and what it has found."""

    def __init__(self, uses_s3: bool) -> None:
        self.uses_s3 = uses_s3
        self.notes: list[str] = []

    @contextlib.contextmanager
    def workers(self, mib: int, threads: int = 1, count: int = 1) -> Iterator[Cluster]:
        with cluster(0, threads, f"{mib}MiB") as made:
            if self.uses_s3:
                made.store = f"{os.environ['KAHN_TEST_S3']}/{made.folder.name}"
                made.call("init", "--etcd", os.environ["KAHN_TEST_ETCD"])
            for _ in range(count):
                made.start_worker()
            yield made
            self.check_peak(made)

    def check_peak(self, made: Cluster) -> None:
        peak, mib = max(made.memory_bytes()) / MIB, int(made.memory.removesuffix("MiB"))
        self.notes.append(f"peak {peak:.0f} of {mib} MiB")
        assert peak <= mib, "over the cap"

    def finish(self, made: Cluster, network: Network, *flags: str, state: str = "finished") -> None:
        code, status = made.wait(network.name), made.status(network.name)
        assert code == EXIT_CODES[state], f"{status['state']}: {status['cause']}"
        stalls = [event["stalled_ms"] for event in made.events(network.name, "grow")]
        seconds = status["stopped_at"] - status["origin"]
        self.notes.append(
            f"{seconds:.1f} s, {len(stalls)} grows, longest stall {max(stalls, default=0):.0f} ms"
        )
        if state == "finished":
            right = made.folder / f"right-{network.name}"
            kahn("reference", made.folder / f"{network.name}.json", right, *flags)
            for name, sink in status["sinks"].items():
                expected = (right / f"{name}.bin").read_bytes()
                assert expected, "the scene checks nothing"
                assert (sink["saved_bytes"], sink["crc32"]) == (len(expected), zlib.crc32(expected)), (
                    "wrong output"
                )

    def run(self, network: Network, mib: int, threads: int = 1, count: int = 1) -> None:
        with self.workers(mib, threads, count) as made:
            made.submit(network.json)
            self.finish(made, network)


def standing(size: int, total: float, seconds: float = 0, name: str = "job") -> Network:
    network = Network(name)
    return network.save(network.fresh_backlog(size, total, seconds))


def half(size: int, mib: int, threads: int, bench: Bench) -> None:
    """The guarantee: half of the memory, left standing for checkpoints to save."""
    bench.run(standing(size, mib * MIB / 2, seconds=3), mib, threads)


def largest(size: int, mib: int, bench: Bench) -> None:
    """Finds where a backlog runs out of memory, and then finishes one just short of that."""
    with bench.workers(mib) as made:
        made.submit(standing(size, 2 * mib * MIB).json)
        assert made.wait("job") == EXIT_CODES["out_of_memory"]
        waits = made.events("job", "out_of_memory")[0]["waits"]
        total = max(wait["full"]["fill"] for wait in waits if wait["full"]) - MIB / 4
    bench.run(standing(size, total, seconds=8), mib)
    bench.notes.append(f"finished {total / MIB:.0f} MiB, {total / (mib * MIB):.1%}")


def remote(size: int, mib: int, bench: Bench) -> None:
    """Half of two workers' memory, on the channel between them."""
    network, tokens = Network(), mib * MIB // size
    fork = network.add("fork", network.add("count", tokens=tokens, size=size, group="a"), group="a")
    verdict = network.add("zip", fork, counts=[tokens], group="a")
    clock = network.add("count", tokens=2, rate=0.3, group="b")
    bench.run(
        network.save(network.add("zip", verdict, clock, fork, counts=[1, 2, tokens], group="b")), mib, 1, 2
    )


def mixed(sizes: list[int], mib: int, bench: Bench) -> None:
    network, each = Network(), mib * MIB // 2 // sum(sizes)
    stream = network.add("gather", *(network.add("count", tokens=each, size=size) for size in sizes))
    bench.run(network.save(network.backlog(stream, each * len(sizes), seconds=3)), mib)


def huge(count: int, mib: int, bench: Bench) -> None:
    """64 MiB tokens, through a stage and into the store."""
    network = Network()
    source = network.add("count", tokens=6, size=64 * MIB, group="a")
    network.add("sink", network.add("add", source, group="a"), group="b")
    bench.run(network, mib, 1, count)


def flood(size: int, sinks: int, mib: int, bench: Bench) -> None:
    """Sinks that write faster than the store takes."""
    network = Network()
    for _ in range(sinks):
        network.save(network.add("count", tokens=400 * MIB // sinks // size, size=size))
    bench.run(network, mib, min(sinks, 8))


def threads(count: int, mib: int, bench: Bench) -> None:
    """A backlog on every thread, each with tokens of another size."""
    network = Network()
    for index in range(count):
        network.save(network.fresh_backlog(8 * int(1.35**index + 1), mib * MIB / 2 / count, seconds=3))
    bench.run(network, mib, count)


def succession(mib: int, bench: Bench) -> None:
    """Backlogs of one size of token after another."""
    network, last = Network(), None
    for size in [64 * KIB, 8, 600_000, 1032, 20 * KIB, 256]:
        last = network.fresh_backlog(size, mib * MIB * 0.48, after=last)
    bench.run(network.save(str(last)), mib)


def holes(size: int, mib: int, bench: Bench) -> None:
    """Every sixth token of a backlog stays, which pins its pages, while other sizes fill the memory."""
    network, kept = Network(), int(mib * MIB * 0.6) // size // 6
    verdict, tokens = network.delay(network.add("count", tokens=6 * kept, size=size), 6 * kept)
    released = network.add("slice", network.add("gather", verdict, tokens, counts=[1, FOREVER]), skip=1)
    second, survivors = network.delay(network.add("filter", released, modulus=6, high=1), kept)
    other = network.fresh_backlog(800_000, mib * MIB * 0.5, after=second)
    bench.run(network.save(network.add("zip", other, survivors, counts=[1, kept])), mib, 4)


def expanding(mib: int, bench: Bench) -> None:
    """The backlog fits only before the stage that makes it 16 times as large."""
    network, tokens = Network(), mib * MIB // 2 // KIB
    verdict, stream = network.delay(network.add("count", tokens=tokens, size=KIB), tokens)
    wide = network.add("add", network.add("map", stream, size=16 * KIB))
    bench.run(network.save(network.add("zip", verdict, wide, counts=[1, tokens])), mib)


def crowded(with_loop: bool, with_stated: bool, mib: int, bench: Bench) -> None:
    """Half of the memory is needed late, when queues that no sink needs yet have taken all they may."""
    network = Network()
    last = network.fresh_backlog(64 * KIB, mib * MIB / 2, after=network.fresh_backlog(8, 8, seconds=3))
    if with_stated:
        last = network.add("zip", last, network.add("count", size=64 * KIB))
        network.builder.channels[-1]["capacity"] = mib * MIB
    if with_loop:
        useless = network.backlog(network.add("count", size=64 * KIB), FOREVER)
        last = network.add("slice", network.add("gather", last, useless), take=1)
    bench.run(network.save(last), mib)


def overshoot(mib: int, bench: Bench) -> None:
    """Endless writers fill whatever three early growths gave them, and then the rest of the half is needed."""
    network, lags = Network(), [int(mib * MIB * part) // (64 * KIB) for part in (0.08, 0.04, 0.02)]
    last, streams = None, []
    for lag in lags:
        fork = network.add("fork", network.add("count", size=64 * KIB))
        late = network.add("slice", fork, skip=lag, take=1)
        last = network.add("zip", *([last] if last else []), late)
        streams.append(fork)
    last = network.fresh_backlog(64 * KIB, mib * MIB * 0.36, after=last)
    bench.run(network.save(network.add("zip", last, *streams)), mib)


def turns(bench: Bench) -> None:
    """Four branches take turns to hold half of the memory."""
    network = Network()
    deal = network.add("deal", network.add("count", tokens=8 * 4096, size=64 * KIB), counts=[4096] * 4)
    for _ in range(4):
        network.save(network.backlog(deal, 4096))
    bench.run(network, 512)


def restore(size: int, mib: int, part: float, bench: Bench) -> None:
    """A standing backlog is written once, and comes back after the worker is killed."""
    total = mib * MIB * part
    network, tokens = Network(), int(total) // size
    verdict, held = network.delay(network.add("count", tokens=tokens, size=size), tokens)
    gate = network.add("live")
    network.save(network.add("zip", verdict, gate, held, counts=[1, 1, tokens]))
    with bench.workers(mib, 2) as made:

        def written() -> float:
            counters = Path(f"/proc/{made.workers[0].pid}/io").read_text().split()
            return int(counters[counters.index("wchar:") + 1]) / (tokens * size)

        made.submit(network.json)
        give_up_at = time.monotonic() + 300
        while written() < 0.99 and time.monotonic() < give_up_at:
            time.sleep(1)
        time.sleep(10 + 2.5 * min(total / (10 * MIB), 30))
        bench.notes.append(f"wrote {written():.2f} backlogs")
        assert 0.99 < written() < 1.2, "it was not written once"
        bench.check_peak(made)
        made.kill_worker(0)
        made.start_worker()
        (fed := made.folder / "fed").write_bytes(bytes(8))
        with fed.open() as stream:
            subprocess.run([KAHN, "feed", "job", gate, "--store", made.store], stdin=stream, check=True)
        bench.finish(made, network, "--feed", f"{gate}={fed}")


def graph(count: int, mib: int, bench: Bench) -> None:
    """15,000 processes, whose leader is killed."""
    network, stations = Network(), []
    for _ in range(30):
        chains = [network.add("count", tokens=80, rate=10) for _ in range(50)]
        for _ in range(9):
            chains = [network.add("add", chain) for chain in chains]
        stations.append(network.add("zip", *chains))
    network.save(network.add("zip", *stations))
    with bench.workers(mib, 1, count) as made:
        made.submit(network.json, "--workers", count - 1)
        time.sleep(6)
        bench.check_peak(made)
        sizes = made.memory_bytes()
        made.kill_worker(sizes.index(max(sizes)))
        bench.finish(made, network)


def oversized(bench: Bench) -> None:
    """A network too large for any worker to lead is refused."""
    network = Network()
    stream = network.add("count")
    for _ in range(60_000):
        stream = network.add("add", stream)
    with bench.workers(64, 1, 8) as made:
        made.submit(network.save(stream).json)
        assert made.wait("job") == EXIT_CODES["out_of_memory"]
        bench.notes.append(made.status("job")["cause"])


def resident(made: Cluster, when: str, bench: Bench) -> float:
    megabytes = made.memory_bytes("VmRSS")[0] / 1e6
    room = json.loads(made.call("workers", "--json"))["workers"][0]["room"]
    bench.notes.append(f"{when} {megabytes:.0f} MB resident and {room / MIB:.0f} MiB ungranted")
    return megabytes


def burst(bench: Bench) -> None:
    """Two bursts of 512 MiB, 30 s apart. The memory goes back between them and after them."""
    network, tokens = Network(), 8192
    turns = network.add("repeat", network.add("count", tokens=2, step=0, rate=1 / 30), times=tokens)
    network.save(network.backlog(network.add("select", turns, network.add("count", size=64 * KIB)), tokens))
    with bench.workers(2048, 8) as made:
        time.sleep(3)
        assert resident(made, "idle", bench) < 20
        made.submit(network.json)
        for seconds in (8, 16, 24):
            time.sleep(8)
            between = resident(made, f"at {seconds} s", bench)
        first_grows = len(made.events("job", "grow"))
        bench.finish(made, network)
        assert between < 100 and len(made.events("job", "grow")) == first_grows + 1, "no decay and regrowth"
        time.sleep(4)
        before = sum(made.cpu_seconds())
        time.sleep(10)
        bench.notes.append(f"idle CPU {(sum(made.cpu_seconds()) - before) / 10:.1%}")
        assert resident(made, "idle again", bench) < 20


def decay(bench: Bench) -> None:
    """A queue needs 512 MiB once, and then a fast writer keeps it full."""
    network = Network()
    fork = network.add("fork", network.add("count", size=64 * KIB))
    stream = network.add("gather", network.add("slice", fork, skip=8192, take=1), fork)
    paced = network.add("zip", stream, network.add("count", tokens=60_000, rate=1000))
    network.save(network.add("zip", paced, counts=[1000]))
    with bench.workers(2048) as made:
        made.submit(network.json)
        sizes = []
        for seconds in (14, 28, 42, 56):
            time.sleep(14)
            sizes.append(resident(made, f"at {seconds} s", bench))
        bench.finish(made, network)
        assert sizes[-1] < 150, "it did not decay"


def resume(bench: Bench) -> None:
    """Out of memory: another pipeline runs to its end, and more memory carries on from the checkpoint."""
    network = standing(64 * KIB, 300 * MIB)
    network.save(network.add("count", tokens=50, rate=10))
    with bench.workers(256) as made:
        made.submit(network.json)
        bench.finish(made, network, state="out_of_memory")
        assert sorted(sink["saved_bytes"] for sink in made.status("job")["sinks"].values()) == [0, 400]
        bench.check_peak(made)
        made.kill_worker(0)
        made.memory = "512MiB"
        made.start_worker()
        made.submit(network.json)
        bench.finish(made, network)


def handover(bench: Bench) -> None:
    """A backlog gets the memory of another pipeline's, once that has ended."""
    network = standing(64 * KIB, 150 * MIB, seconds=6)
    network.save(network.fresh_backlog(KIB, 150 * MIB, after=network.fresh_backlog(8, 8, seconds=2)))
    bench.run(network, 256)


def jobs(gap: float, bench: Bench) -> None:
    """Two jobs, of which either fits but not both."""
    networks = [standing(64 * KIB, 127 * MIB, seconds=6, name=name) for name in ("first", "second")]
    with bench.workers(256, 2) as made:
        for network in networks:
            made.submit(network.json)
            time.sleep(gap)
        for network in networks:
            bench.finish(made, network)


SCENES: dict[str, Callable[[Bench], None]] = {
    **{f"half-{size}": partial(half, size, 64, 1) for size in SIZES},
    **{f"half-32-threads-{size}": partial(half, size, 64, 32) for size in (8, 64 * KIB)},
    **{f"largest-{size}": partial(largest, size, 2048) for size in SIZES},
    **{f"smallest-worker-{size}": partial(largest, size, 64) for size in SIZES},
    **{
        f"remote-{size}-{mib}": partial(remote, size, mib) for size in (8, 1032, 70_000) for mib in (64, 1024)
    },
    **{f"mixed-short-{mib}": partial(mixed, [8, 16], mib) for mib in (64, 512)},
    **{f"mixed-all-{mib}": partial(mixed, [8, 1000, 1032, 70_000], mib) for mib in (64, 512)},
    "mixed-alternating": partial(mixed, [8, 1032], 512),
    "huge-local": partial(huge, 1, 512),
    "huge-remote": partial(huge, 2, 512),
    "huge-backlog": partial(half, 64 * MIB, 1024, 1),
    **{
        f"flood-{size}-{sinks}": partial(flood, size, sinks, 64)
        for size in (8, 1032, 70_000)
        for sinks in (1, 16)
    },
    **{
        f"threads-{count}-{mib}": partial(threads, count, mib)
        for count, mib in ((8, 64), (32, 128), (32, 1024))
    },
    **{f"succession-{mib}": partial(succession, mib) for mib in (64, 1024)},
    **{f"holes-{size}-{mib}": partial(holes, size, mib) for size in (2048, 64 * KIB) for mib in (128, 1024)},
    **{f"expanding-{mib}": partial(expanding, mib) for mib in (64, 512)},
    **{f"beside-a-loop-{mib}": partial(crowded, True, False, mib) for mib in (64, 512)},
    **{f"beside-stated-{mib}": partial(crowded, False, True, mib) for mib in (64, 512)},
    **{f"beside-both-{mib}": partial(crowded, True, True, mib) for mib in (64, 512)},
    **{f"overshoot-{mib}": partial(overshoot, mib) for mib in (64, 512)},
    "turns": turns,
    **{
        f"restore-{size}-{mib}": partial(restore, size, mib, 0.5)
        for size in (8, 1032, 600_000)
        for mib in (64, 256)
    },
    "restore-huge": partial(restore, 64 * MIB, 1024, 0.5),
    **{f"restore-full-{size}": partial(restore, size, 2048, 0.85) for size in (512, 64 * KIB)},
    "graph-128": partial(graph, 5, 128),
    "graph-64": partial(graph, 9, 64),
    "graph-oversized": oversized,
    "burst": burst,
    "decay": decay,
    "resume": resume,
    "handover": handover,
    "jobs-at-once": partial(jobs, 0),
    "jobs-in-turn": partial(jobs, 2),
}


def play(uses_s3: bool, name: str) -> bool:
    bench, verdict = Bench(uses_s3), "ok"
    try:
        SCENES[name](bench)
    except AssertionError as error:
        verdict = f"FAILED ({error})"
    print(f"{name:24} {verdict}: {'; '.join(bench.notes)}", flush=True)
    return verdict == "ok"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenes", nargs="*", default=[""], help="starts of names")
    parser.add_argument("--s3", action="store_true", help="use S3 and etcd instead of a directory")
    parser.add_argument("--at-once", type=int, default=1, help="how many scenes run together")
    options = parser.parse_args()
    names = [name for name in SCENES if name.startswith(tuple(options.scenes))]
    if not names:
        parser.error(f"the scenes are: {' '.join(SCENES)}")
    with ThreadPoolExecutor(options.at_once) as pool:
        passed = list(pool.map(partial(play, options.s3), names))
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
