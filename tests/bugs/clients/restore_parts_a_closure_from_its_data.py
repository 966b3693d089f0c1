"""A Python stage's state has an array of gains, and a function that was made around that array in `__init__`. The worker is
killed before the gains have first changed. The function is restored as the new instance's own, with that one's array, and the
state's array as a copy. So later changes of the gains are not applied, and the job finishes with other numbers. An earlier
build kept the two together. Right: the numbers of a run with no fault, which is the control, or a refusal of both."""

import numpy as np
from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import kahn
import numpy as np

def scaler(gains):
    def scale(values):
        return values * gains
    return scale

class Stage(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def __init__(self):
        self.gains = np.ones(1)
        self.scale = scaler(self.gains)

    def start(self, state):
        state.gains, state.scale = self.gains, self.scale

    def fire(self, state, values):
        if values[0] == 300:
            state.gains[:] = 2
        self.out.write(state.scale(values))
"""

expected = np.arange(400.0) * np.where(np.arange(400) < 300, 1, 2)
code, saved = halves(STAGE, kill=False)
if code:
    conclude(None, "it was refused")
control(np.array_equal(saved, expected))
code, saved = halves(STAGE, kill=True)
print("the last numbers:", saved[-3:], "and with no fault:", expected[-3:])
conclude(
    (code or not np.array_equal(saved, expected)) and f"exit {code}, with other numbers", "the same numbers"
)
