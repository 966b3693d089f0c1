"""A sound Python stage has an array for scratch space, which each firing overwrites. It carries a few values over in a buffer from `np.empty`,
and never reads the rest of that. Nothing fails. It is fed more once a checkpoint has been taken.

docs/python-stages.md: "An array may be scratch space". Right: the job finishes, as under 36bdd967. With --control the buffer is from `np.zeros`."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict

BUFFER = np.zeros if is_control() else np.empty


class Carry(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    total = kahn.Out(np.float64, 1)

    def open(self):
        self.scratch = np.zeros(100)

    def start(self, state):
        state.carried = np.zeros(100)

    def fire(self, state, number):
        self.scratch[:] = number
        earlier, state.carried = state.carried, BUFFER(100)
        state.carried[:3] = self.scratch[:3]
        self.total.write(float((2 * self.scratch)[:3].sum() + earlier[:3].sum()))


right = [3.0 * (2 * number + max(number - 1, 0)) for number in range(200)]
saved = saved_by(Carry(), range(100), range(100, 200))
verdict(saved != right and f"it gives {saved}", "the job has finished")
