"""A stage that is shipped, saved and restored does what plain Python does with the user's own objects."""

import collections
import contextlib
import enum
import pickle
import random
import subprocess
import sys
import types
from pathlib import Path

import numpy as np
import pytest

import kahn
from kahn.stages.instance import Instance
from kahn.stages.likeness import is_alike
from kahn.stages.shipping import pack

RECORD = np.dtype([("count", ">u2"), ("total", "<f8")], align=True)


def views(state):
    state.table = np.zeros((2, 4), np.int64)
    state.a, state.b = state.table


def views_before_their_base(state):
    table = np.zeros((4, 2), np.int64, order="F")
    state.a, state.b, state.table = table[::-1, 0], table.T[1], table


def overlapping_views(state):
    whole = np.arange(100)
    state.a, state.b, state.table = whole[10:14], whole[12:20:2], whole[9:17].reshape(2, 4)


def fields(state):
    state.table = np.zeros(4, RECORD)
    state.a, state.b = state.table["count"], state.table["total"]


def a_record(state):
    state.table = np.zeros(4, [("x", "i8", 4), ("y", "i8", 4)])
    state.record = state.table[2]
    state.a, state.b = state.record["x"], state.record["y"]


def a_bytearray(state):
    state.table = bytearray(64)
    state.a, state.b = np.frombuffer(state.table, "<i8", 4, 32), np.frombuffer(state.table, ">i4")[:4]


def big_endian_columns(state):
    state.table = np.arange(12).astype(">u2").reshape(4, 3)[:, ::2]
    state.a, state.b = state.table.T


def masked(state):
    state.table = np.zeros((2, 4), np.int64)
    state.a, state.b = np.ma.array(state.table, mask=[[0, 1, 0, 0], [0] * 4], copy=False)


def objects(state):
    state.counts = np.zeros((2, 4), object)
    state.a, state.b = state.counts[::-1]
    state.table = Converted(state.counts)


class Converted:
    def __init__(self, counts):
        self.counts = counts

    def __array__(self, dtype=None, copy=None):
        return self.counts.astype(np.int64)


class Sharing(kahn.Stage):
    values, out = kahn.In(np.uint8), kahn.Out(np.uint8, most=1000)

    def __init__(self, make):
        self.make = make

    def start(self, state):
        self.make(state)

    def fire(self, state, values):
        self.out.write(step(state, int(values[0])))


def step(state, value):
    state.a[value % 4] += 1
    state.b[value % 3] += value
    if hasattr(state, "record"):
        state.record["x"] += 1
    table = np.asarray(state.table)
    return b"".join(part.tobytes() for part in [table[name] for name in table.dtype.names or ()] or [table])


@pytest.mark.parametrize(
    "make",
    [
        views,
        views_before_their_base,
        overlapping_views,
        fields,
        a_record,
        a_bytearray,
        big_endian_columns,
        masked,
        objects,
    ],
)
def test_arrays_go_on_sharing_memory(make):
    make(plain := types.SimpleNamespace())
    saved = kahn.Trial(Sharing(make)).feed(values=[[value] for value in range(9)]).check()["out"]
    assert [token.tobytes() for token in saved] == [step(plain, value) for value in range(9)]


class Labelled(np.ndarray):
    pass


def labelled(state):
    views(state)
    state.extra = np.zeros(3).view(Labelled)
    state.extra.unit = "Jy"


def test_a_state_that_would_not_come_back_is_refused():
    with pytest.raises(kahn.StageError, match="`state.extra` would be different"):
        kahn.Trial(Sharing(labelled)).feed(values=[[1]]).check()


def measuring(factor, has_meter=True):
    class Mode(enum.Enum):
        ON = 1

    class Meter:
        def read(self):
            return factor

    class Measure(kahn.Stage):
        out = kahn.Out(np.int64, 5)

        def __init__(self):
            self.factor = factor

        def own(self):
            return self.factor

        if has_meter:

            def make(self):
                return Meter()

        def start(self, state):
            state.meter = self.make() if has_meter else None
            state.mode, state.method = Mode.ON, self.own
            state.table = collections.defaultdict(lambda: self.factor)

        def fire(self, state):
            fresh = state.table[len(state.table)]
            self.out.write([isinstance(state.mode, Mode), state.mode == Mode.ON, state.method(), fresh, 0])
            assert type(state.meter) is type(self.make())

    return Instance(pack(Measure())[0])


def test_a_mended_state_runs_the_new_code():
    old, new = measuring(1), measuring(10)
    old.fire_apart([])
    new.restore(old.save())
    ((_, token),) = new.fire_apart([])
    assert np.frombuffer(token, np.int64).tolist() == [1, 1, 10, 10, 0]
    assert new.state.meter.read() == 10
    with pytest.raises(kahn.StageError, match="holds `Meter`.*--afresh"):
        measuring(10, has_meter=False).restore(old.save())


def test_closures_go_on_sharing_their_variables():
    class Counter(kahn.Stage):
        out = kahn.Out(np.int64, 1)

        def start(self, state):
            count = 0

            def add():
                nonlocal count
                count += 1

            state.add, state.read = add, lambda: count

        def fire(self, state):
            state.add()
            self.out.write(state.read())

    assert kahn.Trial(Counter(), most_firings=3).check()["out"] == [1, 2, 3]


def test_a_state_of_the_first_format_is_restored():
    """The file has a stage's packed code, and its state after three firings, from the release with that format."""
    version, code, saved = pickle.loads(Path(__file__).with_name("first_state.pickle").read_bytes())
    if version != sys.version_info[:2]:
        pytest.skip("its bytecode is another Python's")
    instance = Instance(code)
    instance.restore(saved)
    for expected in [[4, 1], [5, 1]]:
        assert np.frombuffer(instance.fire_apart([])[0][1], np.int64).tolist() == expected
        instance.restore(instance.save())


class Subtract(kahn.Stage):
    signal, background = kahn.In(np.int64, ()), kahn.In(np.int64, ())
    low, high = kahn.Out(np.int64, ()), kahn.Out(np.int64, ())

    def fire(self, state, first, second):
        self.low.write(first - second)


def test_ports_keep_the_order_of_their_declaration():
    outputs = kahn.Trial(Subtract()).feed(signal=[10], background=[3]).check()
    assert list(outputs.items()) == [("low", [10 - 3]), ("high", [])]


def test_parameters_in_another_order_than_the_inputs_are_refused():
    class Swapped(Subtract):
        def fire(self, state, background, signal):
            self.low.write(signal - background)

    with pytest.raises(kahn.StageError, match="`background` would get the input `signal`"):
        kahn.Trial(Swapped())


@pytest.mark.parametrize(
    ("dtype", "token", "is_kept"),
    [
        ("u1", [np.uint64(300), np.uint64(1)], False),
        ("u1", [np.uint64(30), np.uint64(1)], True),
        ("i8", [1.5], False),
        ("i8", [2.0, True], True),
        ("f4", [0.1, float("nan"), float("inf")], True),
        ("f2", [np.float32(0.1)], False),
        ("f4", [2**24 + 1], False),
        ("S2", [b"abc"], False),
        (RECORD, [(1.5, 1.0)], False),
        (RECORD, [(np.int64(7), 0.1)], True),
    ],
)
def test_no_value_is_converted_with_loss(dtype, token, is_kept):
    if is_kept:
        assert kahn.Out(dtype).checked(token).tobytes()[:2] == np.array(token, dtype).tobytes()[:2]
    else:
        with pytest.raises(kahn.StageError, match="cannot hold"):
            kahn.Out(dtype).checked(token)


SCRIPT = """
import abc, enum, kahn, typing
import lib.scale
from kahn.stages.shipping import pack

T = typing.TypeVar("T")

class Mode(enum.Enum):
    A, B, C = range(3)
    def is_fast(self): return self in FAST

FAST = {Mode.A, Mode.B}

class Base(abc.ABC):
    @abc.abstractmethod
    def one(self): ...
    @abc.abstractmethod
    def two(self): ...

class Words(kahn.Stage):
    out, helper = kahn.Out("u1", 1), Base
    def fire(self, state: T):
        self.out.write(lib.scale.FACTOR * ("a" in {"a", "b", "c"} and Mode.A in FAST and Mode.B.is_fast()))

print(pack(Words())[0])
"""


def test_a_script_is_packed_the_same_whatever_the_hash_seed(tmp_path, monkeypatch):
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/scale.py").write_text("FACTOR = 7")
    (tmp_path / "script.py").write_text(SCRIPT)
    texts = set()
    for seed in "1234":
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        texts.add(subprocess.check_output([sys.executable, tmp_path / "script.py"], text=True))
    for text in texts:
        assert is_alike(text, min(texts))
        assert Instance(text).fire_apart([]) == [(0, b"\7")]


def test_views_among_a_stages_attributes_stay_views():
    class Gains(kahn.Stage):
        out = kahn.Out("u1", most=16)

        def __init__(self):
            self.table = np.zeros((2, 2), ">u2")
            self.column = self.table[:, 0]

        def open(self):
            self.table += 7

        def fire(self, state):
            self.out.write(self.column.tobytes())

    assert kahn.Trial(Gains(), most_firings=1).check()["out"][0].tobytes() == b"\0\7\0\7"


def test_a_set_keeps_its_order():
    class Oldest(kahn.Stage):
        out = kahn.Out("i8", 2)

        def start(self, state):
            state.open = set(range(100))
            for number in set(range(100)) - {7, 64 + 8}:
                state.open.remove(number)

        def fire(self, state):
            self.out.write(list(state.open))

    kahn.Trial(Oldest(), most_firings=2).check()


@pytest.mark.parametrize("seed", range(40))
def test_a_restored_set_goes_on_as_the_saved_one_does(seed):
    instance, dice = measuring(1), random.Random(seed)
    item = dice.choice([int, str, lambda n: (n, "a"), lambda n: n * 1024])
    plain, instance.state.items = set(), set()
    for _ in range(60):
        numbers = [item(dice.randrange(2000)) for _ in range(dice.choice([1, 3, 200]))]
        step = dice.choice(
            [
                lambda it, numbers=numbers: it.update(numbers),
                lambda it, numbers=numbers: [it.discard(n) for n in sorted(it)[::2]],
                lambda it, numbers=numbers: [it.pop() for _ in numbers[: len(it)]],
                lambda it, numbers=numbers: it.difference_update(numbers),
            ]
        )
        assert step(plain) == step(instance.state.items)
        instance.state.both = instance.state.items, frozenset(instance.state.items)
        instance.restore(instance.save())
        assert instance.state.both[0] is instance.state.items
        assert [list(it) for it in instance.state.both] == [list(plain), list(frozenset(plain))]
        assert all(it in instance.state.items for it in plain)


class Plugin:
    pass


class Doubler(Plugin):
    pass


def test_subclasses_that_would_not_be_sent_are_refused():
    class Plugins(kahn.Stage):
        out = kahn.Out("i8", 1)

        def fire(self, state):
            self.out.write(len(Plugin.__subclasses__()))

    with pytest.raises(kahn.StageError, match=r"Plugin.__subclasses__\(\)` would differ"):
        kahn.Trial(Plugins())
    Plugins.known = [Doubler]
    assert kahn.Trial(Plugins(), most_firings=1).run()["out"][0].tolist() == [1]


def test_globals_that_are_looked_up_by_a_text_are_sent(tmp_path):
    (tmp_path / "stage.py").write_text("""
import kahn

GAIN = 3

def step_double(x):
    return 2 * x

class Steps(kahn.Stage):
    out = kahn.Out("i8", 1)

    def fire(self, state):
        steps = [step for name, step in globals().items() if name.startswith("step_")]
        self.out.write(sum(step(globals().get("GAIN", 1)) for step in steps))

if __name__ == "__main__":
    print(kahn.Trial(Steps(), most_firings=1).run()["out"][0][0])
""")
    assert subprocess.check_output([sys.executable, tmp_path / "stage.py"]) == b"6\n"


GAIN = 3


def test_a_global_whose_name_is_computed_is_sent():
    class Gained(kahn.Stage):
        out, which = kahn.Out("i8", 1), "GAIN"

        def fire(self, state):
            self.out.write(globals().get(self.which, 1))

    assert kahn.Trial(Gained(), most_firings=1).run()["out"][0].tolist() == [3]


GAIN_2 = 5


@pytest.mark.parametrize(
    "look_up",
    [
        lambda number: globals().get(f"GAIN_{number}", 1),
        lambda number: 2 * np.float64(3) * globals().get(f"GAIN_{number}", 1),
        lambda number: 7 if globals().get(f"GAIN_{number}") else 1,
        lambda number: sum(it for it in globals().values() if isinstance(it, int)),
    ],
)
def test_a_global_that_was_not_sent_fails_by_name(look_up):
    class Gained(kahn.Stage):
        out = kahn.Out("i8", 1)

        def fire(self, state):
            self.out.write(look_up(2))

    with pytest.raises(kahn.StageError, match="found through `globals\\(\\)`, but is not sent"):
        kahn.Trial(Gained(), most_firings=1).run()


GAIN_3, GAIN_4 = None, True


def asked(question):
    class Asks(kahn.Stage):
        out = kahn.Out("i8", 1)

        def fire(self, state):
            self.out.write(question(lambda number: globals()[f"GAIN_{number}"]))

    return kahn.Trial(Asks(), most_firings=1).run()["out"][0][0]


@pytest.mark.parametrize(
    "question",
    [
        lambda gain: type(gain(2)) is int and type(gain(4)) is bool and type(int).__name__ == "type",
        lambda gain: gain(3) is None and gain(2) is not None,
        lambda gain: isinstance(int, type) and int.__class__ is type,
    ],
)
def test_a_global_that_was_not_sent_has_its_type(question):
    assert asked(question)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a stand-in has no say in `is`, or in Python's own `type`"
)
@pytest.mark.parametrize(
    "question", [lambda gain: gain(4) is True, lambda gain: type(gain(2)) is int and isinstance(int, type)]
)
def test_a_global_that_was_not_sent_is_itself_or_fails_the_stage(question):
    with contextlib.suppress(kahn.StageError):
        assert asked(question)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is restored as a copy")
@pytest.mark.parametrize("trouble", ["changed", "large", "late"])
def test_a_state_goes_on_referring_to_any_object_of_the_codes(trouble):
    class Mode:
        def __init__(self, size):
            self.table = [0.5] * size

    class Moody(kahn.Stage):
        out = kahn.Out("i8", 1)

        def open(self):
            self.modes = [object() for _ in range(20_000 * (trouble == "late"))]
            self.modes.append(Mode(10_000 if trouble == "large" else 1))

        def fire(self, state):
            state.mode = self.modes[-1]
            state.mode.table[0] += trouble == "changed"

    (instance := Instance(pack(Moody())[0])).open()
    instance.fire_apart([])
    with contextlib.suppress(kahn.StageError):
        instance.restore(instance.save())
        assert instance.state.mode is instance.stage.modes[-1]


def test_a_computed_name_that_the_script_lacks_is_absent():
    class Gained(kahn.Stage):
        out, number = kahn.Out("i8", 1), 9

        def fire(self, state):
            self.out.write(globals().get(f"GAIN_{self.number}", 1))

    assert kahn.Trial(Gained(), most_firings=1).run()["out"][0].tolist() == [1]


def moody(limit, order=1):
    class Mode:
        def __init__(self, name, limit):
            self.name, self.limit, self.uses = name, limit, np.zeros(1)

    loud, nothing, others = Mode("loud", limit), object(), [Mode("a", 1), Mode("b", 2)][::order]

    class Moody(kahn.Stage):
        out = kahn.Out(np.int64, 6)

        def open(self):
            self.used = Mode("used", limit)

        def start(self, state):
            state.mode, state.last, state.other, state.used = loud, nothing, others[0], None

        def fire(self, state):
            state.used = state.used or self.used
            state.used.uses += 1
            same = [state.mode == loud, state.last is nothing, state.other in others]
            self.out.write([*same, state.mode.limit, state.other.limit, int(state.used.uses[0])])

    instance = Instance(pack(Moody())[0])
    instance.open()
    return instance


@pytest.mark.parametrize("limit, order", [(5, 1), (7, -1)])
def test_a_state_goes_on_referring_to_the_codes_own_objects(limit, order):
    old, new = moody(5), moody(limit, order)
    old.fire_apart([])
    old.check_saved(saved := old.save())
    new.restore(saved)
    ((_, token),) = new.fire_apart([])
    assert np.frombuffer(token, np.int64).tolist() == [1, 1, 1, limit, 1, 2]


@pytest.mark.parametrize("kind", ["Table", "QTable"])
def test_a_table_and_its_slice_go_on_sharing_their_columns(kind):
    from astropy import table, time, units

    def start(state):
        columns = {
            "plain": np.arange(4.0),
            "length": np.arange(4.0) * units.m,
            "masked": table.MaskedColumn([1, 2, 3, 4], mask=[0, 1, 0, 0], fill_value=9),
            "time": time.Time(5e4 + np.arange(4), format="mjd"),
            "text": list("abcd"),
        }
        state.whole = getattr(table, kind)(columns, meta={"night": 1})
        state.whole["plain"].format, state.whole["length"].info.description = ".2f", "of the cable"
        state.last = state.whole[1:]

    def change(state):
        state.whole["plain"][3], state.whole["text"][3], state.whole["masked"][2] = 30, "z", np.ma.masked
        state.last["length"][0], state.last["masked"][0] = state.last["length"][2], 8
        return [(repr(it), it.meta, it["masked"].fill_value) for it in (state.whole, state.last)]

    class Idle(kahn.Stage):
        out = kahn.Out("i8", 1)

        def fire(self, state):
            pass

    instance, plain = Instance(pack(Idle())[0]), types.SimpleNamespace()
    start(instance.state)
    start(plain)
    for _ in range(2):
        instance.restore(instance.save())
    assert change(instance.state) == change(plain)


@pytest.mark.parametrize("cut", [lambda it: it[1:], lambda it: it.mask[1:], lambda it: it.data[1:]])
def test_a_masked_array_goes_on_sharing_its_mask(cut):
    class Idle(kahn.Stage):
        out = kahn.Out("i8", 1)

        def fire(self, state):
            pass

    instance, plain = Instance(pack(Idle())[0]), types.SimpleNamespace()
    for state in (instance.state, plain):
        state.whole = np.ma.array([1, 2, 3, 4], mask=[0, 1, 0, 0], fill_value=9)
        state.part = cut(state.whole)
    for _ in range(2):
        instance.restore(instance.save())
    for state in (instance.state, plain):
        state.whole[1], state.whole[2] = 7, np.ma.masked
    assert repr(vars(instance.state)) == repr(vars(plain))
