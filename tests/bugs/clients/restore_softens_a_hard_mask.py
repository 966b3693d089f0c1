"""A Python stage keeps a masked array with `hard_mask=True` in its state, so that a channel stays flagged once it has been.
A restore makes the mask soft, and the next assignment unflags it: after a kill the interference is in the sums, with exit 0.
Right: the same bytes as with no fault, or the job fails. The control is the run with no kill."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import kahn
import numpy as np

class Power(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        state.spectrum = np.ma.array(np.zeros(4), mask=False, hard_mask=True)

    def fire(self, state, values):
        state.spectrum[:] = [1, 1, 1, 1 if values[0] < 100 else 1000 if values[0] == 100 else 50]
        state.spectrum[state.spectrum.data > 100] = np.ma.masked
        self.out.write(float(state.spectrum.sum()))
"""
RIGHT = [4] * 100 + [3] * 300

code, saved = halves(STAGE, kill=False)
control(code != 0 or saved.tolist() == RIGHT)
code, saved = halves(STAGE, kill=True)
wrong = saved.tolist() != RIGHT[: len(saved)]
conclude(wrong and f"exit {code}, and the last sum is {saved[-1]}, not 3", "no flagged channel came back")
