"""A Python stage keeps its phase as a function in its state, and asks `state.phase is tracking`. The manual says that a state
holds only the names of your functions. But one with a decorator (or one of several lambdas) comes back as a copy, so after a kill
the test is false for good, with exit 0. Right: the same bytes as with no fault, or the job fails. The control has no decorator."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import functools
import kahn
import numpy as np

def as_float(function):
    @functools.wraps(function)
    def wrapper(value):
        return float(function(value))
    return wrapper

def searching(value):
    return 0

{decorator}
def tracking(value):
    return value

class Tracker(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        state.phase = searching

    def fire(self, state, values):
        value = int(values[0])
        if value == 100:
            state.phase = tracking
        if state.phase is tracking and value == 300:
            state.phase = searching
        self.out.write(state.phase(value))
"""
RIGHT = [value * (100 <= value < 300) for value in range(400)]


def wrong_values(decorator, kill):
    code, saved = halves(STAGE.format(decorator=decorator), kill)
    control(code == 0 or bool(decorator))
    return sum(one != other for one, other in zip(saved, RIGHT))


control(wrong_values("", kill=True) == wrong_values("@as_float", kill=False) == 0)
count = wrong_values("@as_float", kill=True)
conclude(count and f"{count} values are wrong after a kill", "the function was still itself")
