"""A Python stage counts hits in a pandas frame. Every 100 tokens it writes how many each station has had since the last report, and keeps
`frame["hits"]` for the next one. In pandas 3 that is a copy, made when the frame is next changed. Its worker is killed just after a report.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: each report says 50 and 50. With --control nothing is killed."""

import kahn
import numpy as np
import pandas as pd
from _callers import is_control, saved_by, verdict

RIGHT = [50.0] * 6


class Hits(kahn.Stage):
    station = kahn.In(np.uint64, 1)
    report = kahn.Out(np.float64, 2)
    memory = 256 << 20

    def start(self, state):
        state.frame = pd.DataFrame({"hits": np.zeros(2)})
        state.reported, state.tokens = np.zeros(2), 0

    def fire(self, state, station):
        state.frame.loc[int(station[0]), "hits"] += 1
        state.tokens += 1
        if state.tokens % 100 == 0:
            self.report.write((state.frame["hits"] - state.reported).to_numpy())
            state.reported = state.frame["hits"]


assert int(pd.__version__.split(".")[0]) >= 3, "earlier ones don't copy on write"
saved = saved_by(Hits(), [0, 1] * 50, [0, 1] * 100, kill=not is_control())
verdict(saved != RIGHT and f"the reports are {saved}, and not {RIGHT}", "each report has its hits")
