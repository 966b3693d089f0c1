"""The networks that deadlocks.py runs."""

from __future__ import annotations

import itertools
from collections import defaultdict
from collections.abc import Iterable

from cluster import Json

KIB, MIB = 1 << 10, 1 << 20
FOREVER = 1 << 62


class Builder:
    """Numbers each process's ports in the order of their use. A `worker` is a group."""

    def __init__(self, capacity: int | None) -> None:
        self.processes: dict[str, Json] = {}
        self.channels: list[Json] = []
        self.capacity = capacity
        self.next_output: dict[str, itertools.count[int]] = defaultdict(itertools.count)

    def add(self, kind: str, inputs: Iterable[str] = (), worker: int | None = None, **params: object) -> str:
        name = f"{kind}_{len(self.processes)}"
        self.processes[name] = {"kind": kind, **params} | ({} if worker is None else {"group": f"w{worker}"})
        for port, writer in enumerate(inputs):
            self.channels.append(
                {"from": f"{writer}.{next(self.next_output[writer])}", "to": f"{name}.{port}"}
            )
        return name

    def relay(self, stream: str, workers: Iterable[int]) -> str:
        for worker in workers:
            stream = self.add("add", [stream], worker)
        return stream

    def lagged(
        self, source: str, lag: int, home: int, held: Iterable[int] = (), late: Iterable[int] = ()
    ) -> str:
        """Pairs a stream with itself `lag` tokens on. The branch through `held` fills; `late` stays empty."""
        fork = self.add("fork", [source], home)
        early = self.relay(fork, held)
        return self.add("zip", [early, self.relay(self.add("slice", [fork], home, skip=lag), late)], home)

    def tree(self, streams: list[str], width: int = 30) -> str:
        while len(streams) > 1:
            streams = [self.add("zip", streams[at : at + width]) for at in range(0, len(streams), width)]
        return streams[0]

    def save(self, *streams: str) -> Json:
        for stream in streams:
            self.add("sink", [stream])
        capacity = {} if self.capacity is None else {"capacity": self.capacity}
        return {"name": "job", "processes": self.processes, "channels": self.channels} | capacity


def ring(workers: int, lag: int, full: bool, busy_token: int = 0) -> Json:
    """A cycle of waits through every worker: of full queues, or of empty ones.

    With `busy_token`, every worker also makes and drops tokens of that size until the ring is done.
    """
    build = Builder(capacity=64)
    source, others = build.add("count", worker=0, tokens=lag + 1, size=64), range(1, workers)
    pairs = build.lagged(source, lag, 0, held=others) if full else build.lagged(source, lag, 0, late=others)
    saved = [pairs]
    if busy_token:
        tap = build.add("fork", [pairs], 0)
        silent = [build.add("slice", [tap], 0, skip=FOREVER)]
        for worker in range(workers):
            dropped = build.add(
                "slice", [build.add("count", worker=worker, size=busy_token)], worker, skip=FOREVER
            )
            silent.append(build.add("map", [dropped], worker))
        saved = [tap, build.add("zip", silent, 0)]
    # Only the ring need crawl a token at a time.
    for channel in build.channels:
        if channel["from"].startswith("count") or channel["to"].startswith("slice"):
            channel["capacity"] = 64 * KIB
    return build.save(*saved)


def mesh(workers: int, size: int, tokens: int, rate: float | None, lag: int = 0) -> Json:
    """15,000 processes that endless sources keep full: 30 layers of 250 forks and 250 joins.

    Every fork feeds two joins on other workers, so each is a root, and no channel between them is a
    bridge. The one sink takes `tokens` tokens, at `rate` a second or as fast as they come.
    With `lag`, a ring beside the mesh begins to deadlock after 5 s.
    """
    build, width = Builder(capacity=1), 250
    homes = [column % workers for column in range(width)]
    layer = [
        build.add("random", worker=home, seed=column << 32, size=size) for column, home in enumerate(homes)
    ]
    for depth in range(30):
        forks = [build.add("fork", [stream], home) for stream, home in zip(layer, homes, strict=True)]
        pairs = ([forks[column], forks[(column + 1 + depth % 7) % width]] for column in range(width))
        homes = [(home + workers // 2) % workers for home in homes]
        layer = [build.add("zip", pair, home, size=size) for pair, home in zip(pairs, homes, strict=True)]
    clock = build.add("count", tokens=tokens, rate=rate) if rate else build.add("count", tokens=tokens)
    saved = [build.add("zip", [clock, build.tree(layer)])]
    if lag:
        paced = build.add("count", worker=0, tokens=5001 + lag, rate=1000, size=size)
        saved.append(build.lagged(build.add("slice", [paced], 0, skip=5000), lag, 0, late=range(1, workers)))
    return build.save(*saved)


def uneven_fork() -> Json:
    build = Builder(capacity=1)
    return build.save(build.lagged(build.add("count", worker=0, tokens=100_000, size=KIB), 20_000, 0))


def long_cycle() -> Json:
    build = Builder(capacity=256)
    source = build.add("count", worker=0, tokens=11_000, size=64)
    return build.save(build.lagged(source, 10_000, 0, late=range(1, 40)))


def full_branch() -> Json:
    """A branch of 40 queues of one token must hold 2,560."""
    build = Builder(capacity=1)
    source = build.add("count", worker=0, tokens=2600, size=8 * KIB)
    return build.save(build.lagged(source, 2560, 0, held=range(1, 40)))


def spread_backlog() -> Json:
    """1 GiB must wait along a branch that crosses eight workers."""
    build = Builder(capacity=None)
    fork = build.add("fork", [build.add("count", worker=0, tokens=17_000, size=64 * KIB)], 0)
    early, late = (
        build.relay(fork, range(1, 8)),
        build.add("slice", [build.add("map", [fork], 0)], 0, skip=16_384),
    )
    return build.save(build.add("zip", [early, late], 7))


def like_queues() -> Json:
    """1,200 streams each wait 128 tokens for one verdict, and only one at a time is on the cycle."""
    build = Builder(capacity=KIB)
    sources = [build.add("random", seed=antenna << 32, tokens=200, size=KIB) for antenna in range(1200)]
    forks = [build.add("fork", [source]) for source in sources]
    verdict = build.add("fork", [build.add("slice", [build.tree(forks)], skip=128)])
    return build.save(build.tree([build.add("zip", [verdict, fork]) for fork in forks]))


def expanding_branch() -> Json:
    """A backlog is 47 MiB before a stage on the branch, and 32 times that after it."""
    build = Builder(capacity=4 * KIB)
    fork = build.add("fork", [build.add("count", worker=0, tokens=49_000, size=KIB)], 0)
    wide = build.relay(build.add("map", [fork], 0, size=32 * KIB), [0, 0, 0])
    return build.save(build.add("zip", [wide, build.add("slice", [fork], 0, skip=48_000)], 0))
