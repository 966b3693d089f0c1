"""States as the first release saved them, in a plain cloudpickle, and then mended."""

import collections
import contextlib
import functools
import runpy

import cloudpickle
import numpy as np
import pytest

import kahn
from kahn.stages.instance import Instance
from kahn.stages.shipping import pack

STAGE = """
import collections
import dataclasses

import kahn
import numpy as np

GAIN = {gain}


def scaled(value):
    return value * GAIN + {offset}


def adding(total):
    def add(value):
        nonlocal total
        total += value
        return total * GAIN + {offset}

    return add


@dataclasses.dataclass
class Point:
    x: int

    @property
    def far(self):
        return self.x + {offset}

    @far.setter
    def far(self, value):
        self.x = value


class Machine(kahn.Stage):
    out = kahn.Out(np.float64, shape=1)

    def __init__(self):
        self.gain = GAIN

    def method(self, value):
        return value * self.gain + {offset}

    def start(self, state):
        state.point, state.step = Point(1), {step}

    def fire(self, state):
        self.out.write(state.step(1))
"""


@pytest.fixture
def mended(tmp_path):
    def instance(name, **values):
        (file := tmp_path / f"{name}.py").write_text(STAGE.format(**values))
        return Instance(pack(runpy.run_path(str(file), run_name="__stage__")["Machine"]())[0])

    def mend(step, gain, offset):
        old = instance("old", step=step.format(offset=0), gain=1, offset=0)
        # A method leads to the instance, which then lacked these.
        del old._call, old.code, old._constants, old._outlets, old._shapes
        old.stage.out.send = functools.partial(old._write, 0)
        new = instance("new", step=step.format(offset=offset), gain=gain, offset=offset)
        new.restore(cloudpickle.dumps((vars(old.state), 0, old.reads)))
        new.restore(new.save())
        return np.frombuffer(new.fire_apart([])[0][1])[0]

    return mend


@pytest.mark.parametrize("offset", [0, 5])
@pytest.mark.parametrize(("step", "value"), [("scaled", 10), ("adding(2)", 30), ("self.method", 10)])
def test_a_function_runs_the_new_code(mended, step, value, offset):
    assert mended(step, gain=10, offset=offset) == value + offset


def test_a_lambda_reads_the_new_globals(mended):
    assert mended("lambda it: it * GAIN", gain=10, offset=5) == 10


def test_a_lambda_that_has_changed_is_not_guessed(mended):
    with pytest.raises(kahn.StageError, match="<lambda>"):
        mended("lambda it: it + {offset}", gain=1, offset=5)


def test_what_eval_has_made_keeps_its_own_globals(mended):
    assert (
        mended("[eval('lambda it: it * GAIN', globals() | dict(GAIN=7)), lambda it: it * GAIN][0]", 10, 0)
        == 7
    )


def machine(file, text):
    file.write_text(text)
    return Instance(pack(runpy.run_path(str(file), run_name="__stage__")["Machine"]())[0])


def test_a_function_that_the_first_mend_renames_does_not_keep_its_old_code(tmp_path):
    old = machine(tmp_path / "old.py", STAGE.format(step="scaled", gain=1, offset=0))
    text = STAGE.format(step="scaled", gain=1, offset=5).replace("scaled", "shifted")
    assert_old_code_is_not_run(machine(tmp_path / "new.py", text), (vars(old.state), 0, old.reads))


def test_a_function_that_the_second_release_saved_again_does_not_keep_its_old_code(tmp_path):
    old = machine(tmp_path / "old.py", STAGE.format(step="scaled", gain=1, offset=0))
    new = machine(tmp_path / "new.py", STAGE.format(step="scaled", gain=1, offset=5))
    assert_old_code_is_not_run(new, (vars(old.state), 0, old.reads, b"another"))


def assert_old_code_is_not_run(new, saved):
    """A refusal would do too."""
    with contextlib.suppress(kahn.StageError):
        new.restore(cloudpickle.dumps(saved))
        assert np.frombuffer(new.fire_apart([])[0][1])[0] == 6


def choosing(side):
    class Choose(kahn.Stage):
        left, right, out = kahn.In(np.uint8), kahn.In(np.uint8), kahn.Out(np.uint8)

        def start(self, state):
            state.turns = collections.deque([0, 1])

        def reads(self, state):
            if side is None:
                state.turns.rotate()
            return [[self.left, self.right][state.turns[0] if side is None else side]]

        def fire(self, state, left, right):
            pass

    return Instance(pack(Choose())[0])


def test_the_next_firing_reads_what_the_new_code_says():
    old, new = choosing(0), choosing(1)
    new.restore(cloudpickle.dumps((vars(old.state), 0, old.reads)))
    assert new.reads == [1]


@pytest.mark.parametrize("identity", [[], [b"another"]])
def test_a_reads_that_changes_the_state_takes_no_second_turn(identity):
    old, new = choosing(None), choosing(None)
    new.restore(cloudpickle.dumps((vars(old.state), 0, old.reads, *identity)))
    assert (new.reads, new.state.turns) == (old.reads, old.state.turns)
