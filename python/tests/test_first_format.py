"""States as the first release saved them, in a plain cloudpickle, and then mended."""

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
        del old._call, old.code, old._constants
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
