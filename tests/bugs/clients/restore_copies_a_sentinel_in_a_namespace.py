"""A Python stage keeps its sentinels in a `SimpleNamespace`, and asks `state.mode is MODES.tracking`. The manual says that a sentinel
that the globals lead to is still that object after a restore. This one is a copy, so after a kill the test is false, with exit 0.
Right: the same bytes as with no fault, or the job fails. The control keeps them in a class."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import types
import kahn
import numpy as np

{modes}

class Tracker(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        state.mode = MODES.searching

    def fire(self, state, values):
        if values[0] == 100:
            state.mode = MODES.tracking
        self.out.write(float(state.mode is MODES.tracking))
"""
IN_CLASS = "class MODES: searching, tracking = object(), object()"
IN_NAMESPACE = "MODES = types.SimpleNamespace(searching=object(), tracking=object())"


def wrong_values(modes, kill):
    code, saved = halves(STAGE.format(modes=modes), kill)
    control(code == 0 or modes == IN_NAMESPACE)
    return sum(value != (number >= 100) for number, value in enumerate(saved))


control(wrong_values(IN_CLASS, kill=True) == wrong_values(IN_NAMESPACE, kill=False) == 0)
count = wrong_values(IN_NAMESPACE, kill=True)
conclude(count and f"{count} values are wrong after a kill", "the sentinel was still itself")
