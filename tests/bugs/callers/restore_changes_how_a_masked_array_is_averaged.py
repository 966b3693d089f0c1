"""A Python stage keeps a window of 32-bit powers in a NumPy masked array, of which nothing has been masked yet. It writes their mean every
100 tokens. Its worker is killed on the way.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: the means are those of the same code run
here. With --control nothing is killed."""

from types import SimpleNamespace

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict


def take(state, number):
    state.window[number % 100] = number**0.5
    return float(state.window.mean()) if number % 100 == 99 else None


class Mean(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    mean = kahn.Out(np.float64, 1)

    def start(self, state):
        state.window = np.ma.zeros(100, np.float32)

    def fire(self, state, number):
        if (mean := take(state, int(number[0]))) is not None:
            self.mean.write(mean)


Mean().start(state := SimpleNamespace())
right = [mean for number in range(300) if (mean := take(state, number)) is not None]
saved = saved_by(Mean(), range(100), range(100, 300), kill=not is_control())
verdict(saved != right and f"the means are {saved}, and not {right}", "the means are the same")
