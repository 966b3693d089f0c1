"""A stage drops repeated packets. Its state has a set of their headers, each a `memoryview` of `bytes`. Its worker is killed
after a checkpoint.

docs/python-stages.md: "`memoryview`s ... behave as before".
Right: the job finishes, and has counted each header once. With --control the headers are `bytes`."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from callers._callers import is_control, saved_by, verdict

HEADER = bytes if is_control() else memoryview


class Distinct(kahn.Stage):
    packet = kahn.In(np.uint64, 1)
    count = kahn.Out(np.float64, 1)

    def start(self, state):
        state.seen = set()

    def fire(self, state, packet):
        state.seen.add(HEADER(packet.tobytes())[:4])
        self.count.write(float(len(state.seen)))


saved = saved_by(Distinct(), [1, 2, 1], [2, 3], kill=True)
verdict(saved != [1, 2, 2, 2, 3] and f"it gives {saved}", "each header is counted once")
