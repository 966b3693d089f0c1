"""The jobs of a run. They follow from its seed, length and rate, so a record needs to hold only those."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

KIB = 1024
FED_TOKEN_BYTES = 256


@dataclass
class Job:
    name: str
    seconds: int
    rate: int
    workers: int = 2
    submit_after: float = 0
    lockstep: bool = False
    processes: dict[str, dict[str, Any]] = field(default_factory=dict)
    channels: list[dict[str, Any]] = field(default_factory=list)
    fed: bytes = b""
    feeder_is_killed: bool = False
    # The channels that can ever need to grow, of which one must; None where that depends on timing.
    growing: set[str] | None = None
    deadlock: frozenset[str] = frozenset()

    def add(self, name: str, kind: str, group: int, **parameters: Any) -> None:
        self.processes[name] = {"kind": kind, "group": f"g{group % self.workers}", **parameters}

    def add_paced(self, name: str, kind: str, group: int, **parameters: Any) -> None:
        self.add(name, kind, group, tokens=self.seconds * self.rate, rate=self.rate, **parameters)

    def add_live(self, dice: Random) -> None:
        self.add("antenna", "live", 0, size=FED_TOKEN_BYTES)
        self.fed = dice.randbytes(self.seconds * self.rate * FED_TOKEN_BYTES + dice.randrange(1, 8))

    def connect(self, *pairs: str, **settings: Any) -> None:
        for pair in pairs:
            self.channels.append(dict(zip(("from", "to"), pair.split("->"), strict=True)) | settings)

    @property
    def network(self) -> dict[str, Any]:
        network = {"name": self.name, "processes": self.processes, "channels": self.channels}
        return network | ({"lockstep": True} if self.lockstep else {})

    @property
    def sinks(self) -> list[str]:
        return [name for name, process in self.processes.items() if process["kind"] == "sink"]


def lagged(job: Job, dice: Random) -> None:
    """One queue must grow from four tokens to two seconds' worth."""
    job.add_paced("source", "random", 0, seed=dice.getrandbits(32), size=16 * KIB)
    job.add("split", "fork", 0)
    job.add("late", "slice", 1, skip=2 * job.rate)
    job.add("join", "zip", 2, size=64)
    job.add("out", "sink", 1)
    job.connect("source->split", "split.0->join.0", "split.1->late", capacity=64 * KIB)
    job.connect("late->join.1", "join->out", capacity=64 * KIB)
    job.growing = {"split.0->join.0"}


def skewed(job: Job, dice: Random) -> None:
    """Bursts down uneven branches, put back in order; then a merge with a branch that is mostly quiet."""
    job.add_paced("control", "random", 0, seed=dice.getrandbits(32), run=50, weights=[20, 3, 1])
    job.add_paced("source", "count", 1, size=2 * KIB)
    job.add("controls", "fork", 0)
    job.add("route", "switch", 1)
    job.add("rejoin", "select", 2)
    job.connect("control->controls", "controls.0->route.0", "controls.1->rejoin.0", "source->route.1")
    for branch in range(3):
        job.add(f"branch{branch}", "map", branch, size=KIB * (branch + 1))
        job.connect(f"route.{branch}->branch{branch}", f"branch{branch}->rejoin.{branch + 1}")
    job.add("split", "fork", 2)
    job.add("rare", "filter", 0, modulus=job.rate // 4, low=0, high=2)
    job.add("common", "filter", 1, modulus=7, low=0, high=6)
    job.add("order", "merge", 0)
    job.add("digest", "zip", 1, counts=[3], size=32)
    job.add("out", "sink", 2)
    job.connect("rejoin->split", "split.0->rare", "split.1->common", capacity=KIB)
    job.connect("rare->order.0", "common->order.1", "order->digest", "digest->out", capacity=KIB)


def balanced(job: Job, dice: Random) -> None:
    """Queues that are always full, with tokens always in flight, and no deadlock: nothing may grow."""
    job.add("eager", "random", 0, seed=dice.getrandbits(32), tokens=job.seconds * job.rate, size=KIB)
    job.add_paced("clock", "count", 1)
    job.add("split", "fork", 1)
    job.add("left", "map", 0, mul=3, size=KIB)
    job.add("right", "map", 2, add=5, size=KIB)
    job.add("join", "zip", 1)
    job.add("out", "sink", 0)
    job.connect("eager->split", "split.0->left", "split.1->right", "left->join.0", capacity=64 * KIB)
    job.connect("right->join.1", "clock->join.2", "join->out", capacity=64 * KIB)
    job.growing = set()


def queued(job: Job, dice: Random) -> None:
    """Long backlogs of short tokens, which outlast checkpoints, around a stage that changes them in place."""
    job.add("eager", "count", 0, tokens=8 * job.seconds * job.rate, size=64)
    job.add_paced("clock", "count", 1)
    job.add("change", "add", 0, amount=3)
    job.add("join", "zip", 0, counts=[8, 1])
    job.add("out", "sink", 1)
    job.connect("eager->change", capacity=2048 * KIB)
    job.connect("change->join.0", capacity=256 * KIB)
    job.connect("clock->join.1", "join->out")
    job.growing = set()


def stuck(job: Job, dice: Random) -> None:
    """A loop that loses tokens until it is empty, beside a sink that must still get everything."""
    job.add_paced("source", "count", 0, size=64)
    job.add("split", "fork", 0)
    job.add("join", "zip", 1)
    job.add("again", "fork", 0)
    job.add("leak", "filter", 1, modulus=8, low=0, high=7)
    job.add("looped", "sink", 0)
    job.add("out", "sink", 1)
    job.connect("source->split", "split.0->join.0", "split.1->out", "join->again")
    job.connect("again.0->looped", "again.1->leak")
    job.connect("leak->join.1", initial=[dice.getrandbits(32) for _ in range(4)])
    job.deadlock = frozenset({"join", "again", "leak"})


def feedback(job: Job, dice: Random) -> None:
    """Live input through a loop across workers: one wrong token changes everything after it."""
    job.add_live(dice)
    job.add("join", "zip", 1, size=16)
    job.add("again", "fork", 2)
    job.add("gain", "map", 0, mul=dice.getrandbits(32))
    job.add("out", "sink", 0)
    job.connect("antenna->join.0", "join->again", "again.0->out", "again.1->gain")
    job.connect("gain->join.1", initial=list(range(64)))


def recorded(job: Job, dice: Random) -> None:
    """Live input saved as it came, and against a later copy of itself. Its feeder keeps being killed."""
    job.add_live(dice)
    job.feeder_is_killed = True
    job.add("split", "fork", 0)
    job.add("late", "slice", 1, skip=job.rate // 2)
    job.add("join", "zip", 0)
    job.add("raw", "sink", 1)
    job.add("out", "sink", 1)
    job.connect("antenna->split", "split.0->raw", "split.1->join.0", "split.2->late", capacity=4 * KIB)
    job.connect("late->join.1", "join->out", capacity=4 * KIB)


def scripted(job: Job, dice: Random) -> None:
    """A Python stage with a state, which reads one branch of a fork more slowly, so that its queue must grow."""
    job.add_paced("source", "random", 0, seed=dice.getrandbits(32), size=KIB)
    job.add("split", "fork", 0)
    job.add("digest", "python", 1, file=str(Path(__file__).with_name("stages.py")))
    job.add("out", "sink", 0)
    job.connect("source->split", "split.0->digest.0", "split.1->digest.1", "digest->out", capacity=4 * KIB)
    job.growing = {"split.1->digest.1"}


def jobs(seed: int, seconds: int, rate: int, workers: int, python: bool = False) -> list[Job]:
    """Jobs that last the whole run, and short ones that start and stop among the faults."""
    dice = Random(seed)
    made = []

    def make(shape: Callable[[Job, Random], None], job: Job) -> None:
        shape(job, dice)
        made.append(job)

    for shape, spread in (lagged, 3), (skewed, 3), (balanced, 3), (feedback, 3), (recorded, 2), (stuck, 2):
        make(shape, Job(shape.__name__, seconds, rate, min(spread, workers)))
    make(queued, Job("queued", seconds, rate))
    make(skewed, Job("solitary", seconds, rate, workers=1))
    for start in range(5, seconds - 5, 10):
        shape = dice.choice([skewed, balanced, stuck, feedback])
        make(shape, Job(f"{shape.__name__}{start}", 2, rate, submit_after=start + 3 * dice.random()))
    if python:
        make(scripted, Job("scripted", seconds, rate))
    return made
