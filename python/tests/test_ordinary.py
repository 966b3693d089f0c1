"""What any Python program may do: cache, log, and make mistakes."""

import functools
import logging
import math
import threading
import warnings

import numpy as np
import pytest
from test_growth import line

import kahn

LOCKS = {"table": [threading.Lock()]}
factorial = functools.cache(math.factorial)
log = logging.getLogger("mine.stage")


@functools.singledispatch
def weigh(value):
    return 1


@weigh.register
def _(value: list):
    return sum(map(weigh, value))


class Plain(kahn.Stage):
    x, y = kahn.In(np.uint64), kahn.Out(np.uint64, most=8)

    def fire(self, state, x):
        self.y.write(x)


class Decorated(Plain):
    def __init__(self):
        self.bound = functools.lru_cache(self.twice)

    def twice(self, x):
        return 2 * x

    @functools.cached_property
    def squares(self):
        return [x * x for x in range(9)]

    @functools.singledispatchmethod
    def size(self, x):
        return 0

    @size.register
    def _(self, x: int):
        return x

    def fire(self, state, x):
        x = int(x[0])
        self.y.write(
            [self.bound(x), self.squares[x] if x > 2 else 0, self.size(x), factorial(x), weigh([x, [x]])]
        )


def test_the_standard_decorators_work(empty):
    right = [[4, 0, 2, 2, 2], [6, 9, 3, 6, 2]]
    assert np.array_equal(kahn.Trial(Decorated()).feed(x=[[2], [3]]).check()["y"], right)
    assert empty.run(line(Decorated(), 4), workers=1, threads=1).read("out", ("<u8", 5), 2).tolist() == right


def test_a_refusal_names_what_is_at_fault():
    class Global(Plain):
        def fire(self, state, x):
            print(LOCKS)

    class Kept(Plain):
        def start(self, state):
            state.count, state.lines = 0, (x for x in [])

    held = Plain()
    held.name, held.parts = "a", (1, threading.Lock())
    for stage, place in [(held, "self.parts[1]"), (Global(), "LOCKS['table'][0]"), (Kept(), "state.lines")]:
        with pytest.raises(kahn.StageError) as refused:
            kahn.process_of(stage)
        assert f"`{place}`" in str(refused.value)


def test_what_a_stage_logs_reaches_the_script_at_its_levels(empty, caplog):
    class Talks(Plain):
        def finish(self, state):
            log.debug("hidden")
            log.info("one\ntwo")
            warnings.warn("careful", stacklevel=1)

    caplog.set_level(logging.INFO, "mine")
    empty.run(line(Talks(), 4), workers=1, threads=1)
    assert caplog.record_tuples[:2] == [("mine.stage", logging.INFO, word) for word in ["one", "two"]]
    assert caplog.records[2].levelno == logging.WARNING and "careful" in caplog.messages[2]
    # Another level makes no other job.
    caplog.set_level(logging.DEBUG, "mine")
    empty.submit(line(Talks(), 4))
