"""`start` works out a matrix's logarithm or root with SciPy, which is the same each time, though SciPy estimates a norm with
NumPy's global generator on the way. The stage is deterministic, so its job must run. The control takes an inverse."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import kahn
import numpy as np
from scipy import linalg

COVARIANCE = np.array([[2.0, 1, 0], [1, 3, 1], [0, 1, 4]])


class Stage(kahn.Stage):
    memory = 400 << 20
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def start(self, state):
        state.matrix = linalg.{call}

    def fire(self, state, values):
        self.out.write(2 * values)
"""
CALLS = {"logarithm": "logm(COVARIANCE)", "whitening": "fractional_matrix_power(COVARIANCE, -0.5)"}


def works(name, call):
    with Site() as site:
        return run(site, name, STAGE.format(call=call), tokens=4)[:2] == (0, [0, 2, 4, 6])


control(works("inverse", "inv(COVARIANCE)"))
conclude(
    "; ".join(f"{name} is refused" for name, call in CALLS.items() if not works(name, call)), "each runs"
)
