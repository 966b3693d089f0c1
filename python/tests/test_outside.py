"""What a stage leaves outside its state fails it before a save, and scratch space and tables do not."""

import contextlib
import mmap
import runpy

import numpy as np
import pytest

import kahn
from kahn.stages.batch import Batch, Offered, Room
from kahn.stages.host import Hosted
from kahn.stages.shipping import pack

STAGE = """
import collections, dataclasses, enum, functools, itertools, logging, random, warnings
import kahn
import numpy as np

seen, table, count, ids = set(), None, 0, itertools.count()
log = logging.getLogger("own")

class Mode(enum.Flag):
    A, B = 1, 2

@dataclasses.dataclass(slots=True)
class Tally:
    total: int = 0

class Track:
    made = 0

@functools.cache
def square(n):
    return n * n

def remember(n, known=[]):
    known.append(n)

def counter():
    calls = 0
    def call():
        nonlocal calls
        calls += 1
    return call

tick = counter()

class Own(kahn.Stage):
    out = kahn.Out("i8", 1)
    memory = 1 << 40

    def open(self):
        self.array, self.recent, self.tally = np.zeros(4), collections.deque(), Tally()
        self.noise, self.dice, self.large = np.random.default_rng(1), random.Random(1), list(range(10**6))

    def __init__(self):
        self.first = []

    def start(self, state):
        state.n, state.list = 0, self.first

    def fire(self, state):
        global table, count
        n = state.n = state.n + 1
        LINE
        self.out.write(n)
"""


def fire(hosted, *tokens):
    hosted.memory[: 8 * len(tokens)] = b"".join(tokens)
    hosted.memory.seek(64)
    hosted.fire(Batch([Offered([0], [8], False) for _ in tokens], [Room()], hosted.memory))


def fire_and_save(folder, line, firings, may_try):
    (folder / "own.py").write_text(STAGE.replace("LINE", line))
    names = runpy.run_path(str(folder / "own.py"), run_name="own")
    hosted = Hosted(mmap.mmap(-1, 4096), pack(names["Own"]())[0], may_try, {}, {})
    hosted.is_tried = may_try
    for _ in range(firings):
        fire(hosted)
    hosted.save()


@pytest.mark.parametrize(
    "line, name",
    [
        ("seen.add(n)", "the global `seen`"),
        ("count += n == 70", "the global `count`"),
        ("next(ids)", "the global `ids`"),
        ("Track.made += 1", "`Track.made`"),
        ("remember(n)", "the global `remember`"),
        ("tick()", "the global `tick`"),
        ("self.recent.append(n)", "`self.recent`"),
        ("self.tally.total += n", "`self.tally`"),
        ("self.noise.random()", "`self.noise`"),
        ("self.dice.random()", "`self.dice`"),
        ("self.large.append(n)", "`self.large`"),
    ],
)
def test_what_a_recovery_would_lose_is_named_at_a_save(tmp_path, line, name):
    with pytest.raises(kahn.StageError, match=name):
        fire_and_save(tmp_path, line, 80, may_try=False)


def test_an_array_that_adds_up_is_named_at_a_trial(tmp_path):
    with pytest.raises(kahn.StageError, match="`self.array`"):
        fire_and_save(tmp_path, "self.array += n", 2, may_try=True)


@pytest.mark.parametrize(
    "line",
    [
        "self.array[: n % 4] = n",
        "self.array[:] = n; self.array *= 2",
        "table = table or {1: 2}",
        "square(n)",
        "state.list.append(n)",
        "n > 3 and Mode.A | Mode.B",
        "log.info('%s', n); n > 3 and warnings.warn('late')",
    ],
)
@pytest.mark.filterwarnings("ignore:late")
def test_scratch_space_and_caches_pass(tmp_path, line):
    fire_and_save(tmp_path, line, 10, may_try=True)


@pytest.mark.parametrize("is_scratch", [True, False])
def test_an_array_that_changes_late_is_found_at_a_save(is_scratch):
    class Flatten(kahn.Stage):
        out, memory = kahn.Out(np.float64, 1), 1 << 40

        def open(self):
            self.baseline = np.zeros(1)

        def start(self, state):
            state.seen = 0

        def fire(self, state):
            state.seen += 1
            if is_scratch:
                self.baseline[0] = state.seen
            self.out.write(state.seen - self.baseline[0])
            if state.seen % 100 == 0:
                self.baseline[0] = state.seen

    hosted = Hosted(mmap.mmap(-1, 4096), pack(Flatten())[0], True, {}, {})
    hosted.is_tried = False
    for _ in range(100):
        fire(hosted)
    with contextlib.nullcontext() if is_scratch else pytest.raises(kahn.StageError, match="self.baseline"):
        hosted.save()


def flattening(size, begins=0, is_scratch=False):
    """A stage that renews a baseline after every 100 tokens, and that takes it off from the token `begins` on."""

    class Flatten(kahn.Stage):
        number, out, memory = kahn.In(np.float64, 1), kahn.Out(np.float64, 1), 1 << 40
        gain = kahn.Setting(1.0)

        def open(self):
            self.baseline = np.zeros(size)

        def start(self, state):
            state.seen = 0

        def fire(self, state, number):
            if number[0] != state.seen:
                raise SystemExit
            if is_scratch:
                self.baseline[:] = number
            self.out.write(self.gain * (number - self.baseline[0] * (state.seen >= begins)))
            state.seen += 1
            if state.seen % 100 == 0:
                self.baseline[:] = state.seen

    return pack(Flatten())[0]


def hosting(code, **values):
    return Hosted(mmap.mmap(-1, 4096), code, True, {}, values)


def count(hosted, *ends):
    for number in range(*ends):
        fire(hosted, np.float64(number).tobytes())


@pytest.mark.parametrize("size", [1, 10_000])
@pytest.mark.parametrize("begins", [0, 100])
@pytest.mark.parametrize("values", [None, {}, {"gain": 2.0}])
def test_such_an_array_fails_the_firing_after_the_save_even_beyond_a_restore(size, begins, values):
    count(hosted := hosting(code := flattening(size, begins)), 100)
    saved = hosted.save()
    if values is not None:
        (hosted := hosting(code, **values)).restore(saved)
    with pytest.raises(kahn.StageError, match="self.baseline"):
        count(hosted, 100, 101)


@pytest.mark.parametrize("size", [1, 10_000])
def test_scratch_space_is_tried_only_on_the_tokens_that_come_and_fills_no_checkpoint(size):
    count(hosted := hosting(code := flattening(size, is_scratch=True)), 100)
    hosted.save()
    count(hosted, 100, 150)
    saved = hosted.save()
    assert len(saved) < 1000
    (hosted := hosting(code, gain=2.0)).restore(saved)
    count(hosted, 150, 160)


def test_a_mend_takes_no_notice_of_what_the_old_code_left():
    count(hosted := hosting(flattening(1)), 100)
    (mended := hosting(flattening(1, is_scratch=True))).restore(hosted.save())
    count(mended, 100, 110)
    assert np.frombuffer(mended.memory, count=1, offset=64) == 0


def test_what_a_firing_leaves_unwritten_in_its_state_is_not_blamed_on_scratch_space(tmp_path):
    # NumPy gives `empty` the memory of the last array that it has freed, which here had the old scratch values.
    line = "self.array * 1; state.buffer = np.empty(4); state.buffer[0] = self.array[:] = n"
    fire_and_save(tmp_path, line, 100, True)
