"""A state has an array of counts, a pandas frame over it (`copy=False`), and after every hundredth token one
of its columns. Each firing lets go of that column, adds one through the frame, and writes the array's sum. Its worker is killed after a checkpoint.

docs/python-stages.md: views "still share memory", and "pandas' frames behave as before".
Right: the sums go on rising by one. With --control nothing is killed."""

import sys
from pathlib import Path

import kahn
import numpy as np
import pandas as pd

sys.path.append(str(Path(__file__).parents[1]))
from callers._callers import is_control, saved_by, verdict


class Count(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    total = kahn.Out(np.float64, 1)
    memory = 256 << 20

    def start(self, state):
        state.counts = np.zeros((1, 2))
        state.frame = pd.DataFrame(state.counts, columns=["even", "odd"], copy=False)
        state.latest = None

    def fire(self, state, number):
        name = "odd" if number[0] % 2 else "even"
        state.latest = None
        state.frame.loc[0, name] += 1
        if number[0] % 100 == 99:
            state.latest = state.frame[name]
        self.total.write(state.counts.sum())


saved = saved_by(Count(), range(100), range(100, 105), kill=not is_control())
verdict(
    saved != list(range(1, 106)) and f"it ends with {saved[-6:]}", "the sums are those of a run with no fault"
)
