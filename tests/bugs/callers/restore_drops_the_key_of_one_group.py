"""A Python stage keeps one station's group of a grouped astropy table in its state. It writes that group's key at the end. Its worker is killed on the way.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: the key is saved. With --control nothing is killed."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict
from astropy.table import Table

RIGHT = [7.0, 8.0]


class Station(kahn.Stage):
    antenna = kahn.In(np.uint64, 1)
    report = kahn.Out(np.float64, 2)
    memory = 256 << 20

    def start(self, state):
        state.group = Table({"station": [3, 3, 7, 7], "hits": np.zeros(4)}).group_by("station").groups[1]

    def fire(self, state, antenna):
        state.group["hits"][int(antenna[0]) % 2] += 1

    def finish(self, state):
        self.report.write([float(state.group.groups.keys["station"]), float(state.group["hits"].sum())])


saved = saved_by(Station(), range(4), range(4), kill=not is_control())
verdict(saved != RIGHT and f"it gives {saved}, and not {RIGHT}", "the group has its key")
