"""A state that goes from one instance to another with other settings, as at a `set`."""

import tracemalloc

import numpy as np
import pytest
from conftest import wait_until
from test_changes import Scale, answer, fed

import kahn
from kahn.stages.instance import Instance
from kahn.stages.shipping import pack


def opened(code, **values):
    (instance := Instance(code, values)).open()
    return instance


def fire(instance):
    tokens = [(number, np.uint64(100).tobytes()) for number in instance.reads]
    return np.frombuffer(instance.fire_apart(tokens)[0][1]).tolist()


def after_set(stage, **values):
    """Its new instance, after one firing of the old."""
    fire(old := opened(code := pack(stage)[0]))
    (new := opened(code, **values)).restore(old.save())
    return new


class Average(kahn.Stage):
    values, average = kahn.In(np.uint64, 1, tokens=16), kahn.Out(np.float64, 1)
    window = kahn.Setting(8)

    def start(self, state):
        state.asked = 0

    def reads(self, state):
        return [self.values] * self.window

    def fire(self, state, values):
        self.average.write(float(np.sum(values)) / self.window)


class Derived(Average):
    count = 8

    def open(self):
        self.count = self.window

    def reads(self, state):
        return [self.values] * self.count


class Noting(Average):
    def reads(self, state):
        state.window = self.window
        return [self.values] * self.window

    def fire(self, state, values):
        self.average.write(float(np.sum(values)) / state.window)


class Counting(Average):
    def reads(self, state):
        state.asked += 1
        return [self.values] * self.window


@pytest.mark.parametrize("stage", [Average, Derived, Noting, Counting])
def test_the_first_firing_after_a_set_reads_by_the_new_value(stage):
    new = after_set(stage(), window=2)
    assert (len(new.reads), new.state.asked) == (2, 2 * (stage is Counting))
    assert fire(new) == [100]


def test_a_reads_that_takes_turns_keeps_its_turn_or_fails():
    class Turning(Average):
        other = kahn.Setting(0)

        def reads(self, state):
            state.asked += 1
            return [self.values] * (self.window + state.asked)

    assert len(after_set(Turning(), other=1).reads) == 10
    with pytest.raises(kahn.StageError, match="only `fire` changes the state"):
        after_set(Turning(), window=2)


class Filter:
    def __init__(self, gain):
        self.gain = gain


FAST, SLOW = object(), object()


class Keeping(kahn.Stage):
    out, gain = kahn.Out(np.float64, 1), kahn.Setting(2)

    def __init__(self):
        self.lasting = Filter(0)

    def open(self):
        self.filter, self.filters = Filter(self.gain), [Filter(self.gain)]
        self.holder, self.same, self.empty = Filter(self.filter), Filter(7), object()
        self.mode, self.lasting.gain = FAST if self.gain == 2 else SLOW, self.gain
        gain = self.gain
        self.scale = lambda value: value * gain

    def fire(self, state):
        names = ["filter", "holder", "same", "empty", "mode", "lasting", "scale"]
        vars(state).update({name: getattr(self, name) for name in names}, listed=self.filters[0])
        self.out.write(0.0)


def test_a_state_keeps_the_objects_that_a_set_has_open_replace():
    new = after_set(Keeping(), gain=5)
    (later := opened(new._text, gain=5)).restore(new.save())
    for stage, state in [(it.stage, it.state) for it in (new, later)]:
        assert (state.filter.gain, state.listed.gain, state.scale(1), stage.filter.gain) == (2, 2, 2, 5)
        assert state.holder.gain is state.filter and state.mode is stage.fire.__globals__["FAST"]
        assert state.same is stage.same and state.empty is stage.empty and state.lasting is stage.lasting


def test_a_set_needs_no_replaced_file_unless_the_state_holds_what_came_from_it(tmp_path):
    class Reading(kahn.Stage):
        out, name = kahn.Out(np.float64, 1), kahn.Setting("old")

        def __init__(self, keeps):
            self.keeps = keeps

        def open(self):
            self.filter = Filter((tmp_path / self.name).read_text())

        def fire(self, state):
            state.kept = self.filter if self.keeps else FAST
            (tmp_path / "old").unlink()
            self.out.write(0.0)

    for name in ["old", "new"]:
        (tmp_path / name).write_text(name)
    new = after_set(Reading(False), name="new")
    assert new.state.kept is new.stage.fire.__globals__["FAST"]
    (tmp_path / "old").write_text("old")
    with pytest.raises(kahn.StageError, match="self.filter"):
        after_set(Reading(True), name="new")


def test_a_state_that_does_not_tell_its_settings_is_read():
    fire(old := opened(code := pack(Keeping())[0]))
    (new := opened(code)).restore(old.save().rpartition(b"\n")[0])
    assert new.state.filter is new.stage.filter


def feed(job, count):
    with job.feed("input", offset=job.fed_bytes("input"), keep_open=True) as feeder:
        feeder.write(np.full(count, 100, np.uint64))


def test_a_restored_or_fresh_process_sees_only_the_value_in_force(empty, start_worker, tmp_path):
    class Picky(Average):
        def open(self):
            assert self.window == 2 or not (tmp_path / "retired").exists()

    def averages(count):
        (*tokens,) = job.stream("out", "<f8", 0, count, follow=True)
        return np.concatenate(tokens).tolist()

    worker, job = start_worker("--allow-programs"), empty.submit(fed(Picky()))
    feed(job, 8)
    assert averages(1) == [100]
    job.set("stage", window=2)
    feed(job, 12)
    wait_until(lambda: job.status().json["live_sources"]["input"]["trimmed"] == 8 * 20)
    assert averages(4) == [100] * 4
    empty.mend(fed(Picky()), afresh="stage")
    (tmp_path / "retired").touch()
    worker.kill()
    start_worker("--allow-programs")
    with job.feed("input", offset=8 * 20) as feeder:
        feeder.write(np.full(8, 100, np.uint64))
    job.wait(60)
    assert job.read("out", "<f8").tolist() == [100] * 8


def test_a_set_whose_position_cannot_come_is_refused(empty, start_worker):
    class Joined(kahn.Stage):
        keys, values = kahn.In(np.uint64, 1, may_end=True), kahn.In(np.uint64, 1)
        out, gain = kahn.Out(np.uint64, 1), kahn.Setting(1)

        def fire(self, state, keys, values):
            self.out.write(int(values[0]) * self.gain)

    network = kahn.Network("joined")
    network.document["lockstep"] = True
    network.chain(network.add("stage", Joined()), network.add("out", "sink"))
    network.connect(network.add("keys", "count", tokens=2), "stage.keys")
    network.connect(network.add("input", "live", size=8), "stage.values")
    start_worker("--allow-programs")
    feed(job := empty.submit(network), 4)
    list(job.stream("out", "<u8", 0, 4, follow=True))
    with pytest.raises(kahn.BadInput, match="nothing is changed"):
        job.set("stage", gain=7)


def test_a_mend_puts_a_value_back_only_if_a_late_set_has_asked_for_it(empty, start_worker):
    class Joined(kahn.Stage):
        keys, values = kahn.In(np.uint64, 1, may_end=True), kahn.In(np.uint64, 1)
        out, gain, offset = kahn.Out(np.float64, 2), kahn.Setting(1.0), kahn.Setting(0)

        def fire(self, state, keys, values):
            self.out.write([self.gain, self.offset])

    network = kahn.Network("joined")
    network.document["lockstep"] = True
    network.chain(network.add("keys", "live"), network.add("stage", Joined()), network.add("out", "sink"))
    network.connect(network.add("input", "live", size=8), "stage.values")
    start_worker("--allow-programs")
    job = empty.submit(network)
    with job.feed("keys") as keys:
        keys.write(bytes(16))
        assert answer(job) == [1, 0]
        job.set("stage", gain=2, offset=5)
        keys.write(bytes(16))
    assert answer(job) == answer(job) == [2, 5]

    def set_late(**values):
        with pytest.raises(kahn.BadInput, match="nothing is changed"):
            job.set("stage", **values)

    assert answer(empty.mend(network)) == [2, 5]
    set_late(gain=1)
    with pytest.raises(kahn.BadInput, match="give `settings.offset` there too"):
        empty.mend(network)
    set_late(offset=0)
    assert answer(empty.mend(network)) == [1, 0]
    empty.mend(network)
    assert [event["event"] for event in job.events()].count("mend") == 1


def test_a_template_leaves_a_stages_own_settings_alone(empty, tmp_path):
    class Format(kahn.Stage):
        numbers, text, form = kahn.In(np.uint64, 1), kahn.Out(np.uint8, most=8), kahn.Setting("")

        def fire(self, state, numbers):
            self.text.write(self.form.format(int(numbers[0])).encode())

    def run(form):
        network, stage = kahn.Network("formats"), Format()
        network.document["ranges"], stage.form = {"n": 2}, form
        ends = [network.add("in_{n}", "count", tokens=2), network.add("format_{n}", stage)]
        network.chain(*ends, network.add("out_{n}", "sink"))
        network.save(tmp_path / "network.json")
        empty.binary.call("reference", tmp_path / "network.json", tmp_path / "right")

    with pytest.raises(kahn.BadInput, match="mentions a range"):
        run("{n}")
    run("{0:3}")
    assert (tmp_path / "right/out_1.bin").read_text() == "  0  1"


def test_a_mend_is_free_of_the_values_that_a_stage_has_left_behind(empty, start_worker):
    class Bounded(Scale):
        gain = kahn.Setting(1.0, high=10)

    class Renamed(kahn.Stage):
        x, y, factor = Scale.x, Scale.y, kahn.Setting(4.0)

        def fire(self, state, x):
            self.y.write([0, self.factor])

    start_worker("--allow-programs")
    job = empty.submit(fed(Scale(2)))
    assert answer(job) == [2, 2]
    job.set("stage", gain=50)
    assert answer(job) == [4, 50]
    with pytest.raises(kahn.BadInput, match="no longer fits"):
        empty.mend(fed(Bounded(2)))
    job.set("stage", gain=3)
    with pytest.raises(kahn.BadInput, match="yet to get past"):
        empty.mend(fed(Bounded(2)))
    assert answer(job) == [6, 3]
    assert answer(empty.mend(fed(Bounded(2)))) == [8, 3]
    assert answer(empty.mend(fed(Renamed()), afresh="stage")) == [0, 4]


def test_a_long_whole_number_is_never_rounded(empty, start_worker):
    class Seeded(Scale):
        seed = kahn.Setting((1 << 100) + 7, low=0)

        def fire(self, state, x):
            self.y.write([0, self.seed % 16])

    start_worker("--allow-programs")
    job = empty.submit(fed(Seeded(1)))
    assert answer(job) == [0, 7]
    with pytest.raises(kahn.BadInput, match="64 bits"):
        job.set("stage", seed=(1 << 100) + 8)
    job.set("stage", seed=3)
    assert answer(job) == [0, 3]


def test_a_set_never_has_two_sets_of_tables():
    class Large(Keeping):
        def open(self):
            super().open()
            self.table, self.model = np.ones(1 << 20), Filter(np.ones(1 << 20))

    fire(old := opened(code := pack(Large())[0]))
    tracemalloc.start()
    try:
        opened(code, gain=5).restore(old.save())
        assert tracemalloc.get_traced_memory()[1] < 20 << 20
    finally:
        tracemalloc.stop()


def test_a_new_value_may_have_reads_end_the_stage():
    class Ending(Average):
        def reads(self, state):
            if not self.window:
                raise kahn.End
            return super().reads(state)

    new = after_set(Ending(), window=0)
    assert new.reads is None
    new.begin()
    assert new.reads is None
