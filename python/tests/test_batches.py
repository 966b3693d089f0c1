"""No stage can tell how many firings were asked for together."""

import ctypes
import io
import time

import numpy as np
import pytest

import kahn
from kahn.stages.batch import Batch, Offered, Room
from kahn.stages.instance import Instance
from kahn.stages.shipping import pack

TOKENS = 5000


class Lengths(kahn.Stage):
    """A source of tokens of many lengths, whose last firing writes and ends."""

    out = kahn.Out(np.uint64, most=200, tokens=2)

    def __init__(self, seed, count):
        self.seed, self.count = seed, count

    def start(self, state):
        state.random, state.left = np.random.default_rng(self.seed), self.count

    def fire(self, state):
        for length in state.random.choice([0, 1, 1, 1, 2, 7, 200], state.random.integers(3)):
            self.out.write(state.random.integers(1 << 32, size=length, dtype=np.uint64))
        state.left -= 1
        if not state.left:
            raise kahn.End


class Chooser(kahn.Stage):
    """It reads by what it has read, keeps tokens, changes them, and outlives both inputs."""

    left, right = kahn.In(np.uint64, may_end=True), kahn.In(np.uint64, tokens=3, may_end=True)
    out, sums = kahn.Out(np.uint64, tokens=3), kahn.Out(np.uint64, 1)

    def start(self, state):
        state.sum, state.kept, state.misses = 0, [], 0

    def reads(self, state):
        return [[self.left], [self.right] * 3, [self.right, self.left], []][state.sum % 7 % 4]

    def fire(self, state, left, right):
        tokens = right if left is None else [left, *right]
        state.misses = 0 if tokens else state.misses + 1
        if state.misses > 100:
            raise kahn.End
        for token in tokens:
            token += np.uint64(len(state.kept))
            self.out.write(token)
        if state.sum % 1000 == 999:
            state.kept += tokens
        state.sum = (state.sum + 1 + sum(int(it.sum()) for it in tokens + state.kept)) % 1_000_003
        self.sums.write(state.sum)


class Pairs(kahn.Stage):
    """Its last firing is cut short."""

    parts = [kahn.In(np.uint64, 1), kahn.In(np.uint64, 1, tokens=2)]  # noqa: RUF012
    out = kahn.Out(np.uint64, 1)

    def start(self, state):
        state.last = np.zeros(1, np.uint64)

    def fire(self, state, parts):
        one, two = parts
        self.out.write(state.last * np.uint64(3) + one - two[0] * two[1])
        if one[0] > 1000:
            state.last = one

    def finish(self, state):
        self.out.write(state.last)


@pytest.mark.parametrize("capacity", [1, 100, None, "1MiB"])
def test_output_is_that_of_single_firings_with_any_room(empty, capacity):
    left, right = (kahn.Trial(Lengths(seed, count)).run()["out"] for seed, count in [(1, TOKENS), (2, 3000)])
    right_output = kahn.Trial(Chooser(), most_firings=10**6).feed(left=left, right=right).run()
    pairs = kahn.Trial(Pairs()).feed(parts0=range(TOKENS), parts1=range(TOKENS + 1)).run()["out"]

    network = kahn.Network("any", capacity=capacity)
    network.add("chooser", Chooser())
    network.connect(network.add("left", Lengths(1, TOKENS)), "chooser.left")
    network.connect(network.add("right", Lengths(2, 3000)), "chooser.right")
    for name in right_output:
        network.connect(f"chooser.{name}", network.add(name, "sink"))
    network.chain(network.add("pairs", Pairs()), network.add("paired", "sink"))
    for number in range(2):
        network.connect(network.add(f"count{number}", "count", tokens=TOKENS + number), f"pairs.{number}")
    job = empty.run(network, workers=1, threads=1)
    for name, tokens in [*right_output.items(), ("paired", pairs)]:
        assert job.read(name).tobytes() == b"".join(it.tobytes() for it in tokens)


class Fragile(kahn.Stage):
    out = kahn.Out(np.uint64, 2)

    def __init__(self, fault, has_input):
        self.fault = fault
        if has_input:
            self.numbers = kahn.In(np.uint64, 1)

    def start(self, state):
        state.count = 0

    def fire(self, state, *_):
        if state.count == 2 * TOKENS:
            raise kahn.End
        self.out.write([state.count, self.fault is None])
        if state.count == TOKENS and self.fault:
            ctypes.string_at(0) if self.fault == "crash" else next(iter([]))
        state.count += 1


@pytest.mark.parametrize("has_input", [True, False])
@pytest.mark.parametrize("fault, said", [("raise", "StopIteration"), ("crash", "Segmentation fault")])
def test_a_job_that_fails_in_a_batch_can_be_mended(empty, start_worker, fault, said, has_input):
    def network(fault):
        made = kahn.Network("fragile")
        source = [made.add("numbers", "count")] if has_input else []
        made.chain(*source, made.add("stage", Fragile(fault, has_input)), made.add("out", "sink"))
        return made

    start_worker("--allow-programs")
    with pytest.raises(kahn.JobStopped, match=said):
        empty.submit(network(fault)).wait()
    (job := empty.mend(network(None))).wait()
    counts, is_mended = job.read("out", ("u8", 2)).T
    assert counts.tolist() == list(range(2 * TOKENS))
    assert is_mended.tolist() == sorted(is_mended) and is_mended[TOKENS]


def test_a_firing_that_no_reader_needs_fails_no_job_by_its_batch(empty):
    network = kahn.Network("enough")
    stages = network.add("stage", Fragile("raise", False)), network.add("first", "slice", take=TOKENS)
    network.chain(*stages, network.add("out", "sink"))
    assert len(empty.run(network, workers=1, threads=1).read("out", ("u8", 2))) == TOKENS


def test_a_firing_that_raises_is_taken_out_of_its_batch():
    batch = Batch([], [Room()], io.BytesIO(), 2 * TOKENS, 60)
    with pytest.raises(StopIteration):
        Instance(pack(Fragile("raise", False))[0]).fire(batch, None, gives_copies=False)
    assert (batch.firings, len(batch.written()), batch.progress[0]) == (TOKENS,) * 3


class Swell(kahn.Stage):
    """It sleeps at a 1, and writes much at a 2."""

    order, out = kahn.In(np.uint8, 1), kahn.Out(np.uint8, most=1 << 20)

    def fire(self, state, order):
        time.sleep(0.5 * (order[0] == 1))
        self.out.write(bytes(1 << 20 if order[0] == 2 else 1))


@pytest.mark.parametrize("order, seconds, firings", [(0, 60, 8), (1, 0.5, 4), (2, 60, 4)])
def test_a_batch_ends_with_the_firing_that_passes_its_time_or_its_room(order, seconds, firings):
    batch = Batch([Offered(range(8), [1] * 8, False)], [Room(1000, 8)], io.BytesIO(), 100, seconds)
    Instance(pack(Swell())[0]).fire(batch, bytes([0, 0, 0, order, order, 0, 0, 0]), gives_copies=True)
    assert (batch.firings, batch.taken, len(batch.written())) == (firings, [firings], firings)
