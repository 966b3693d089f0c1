"""A Python stage keeps when each of four antennas was last heard in an astropy `Time`, and one station's two as a slice of that. It writes the
station's days every 100 tokens. Its worker is killed on the way.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: each report has the latest days. With --control nothing is killed."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict
from astropy.time import Time

RIGHT = [60098.0, 60099.0, 60198.0, 60199.0, 60298.0, 60299.0]


class Heard(kahn.Stage):
    day = kahn.In(np.uint64, 1)
    report = kahn.Out(np.float64, 2)
    memory = 256 << 20

    def start(self, state):
        state.heard = Time(np.full(4, 60000.0), format="mjd", scale="tai")
        state.station = state.heard[2:]

    def fire(self, state, day):
        day = int(day[0])
        state.heard[day % 4] = Time(60000 + day, format="mjd", scale="tai")
        if day % 100 == 99:
            self.report.write(np.array(state.station.mjd))


saved = saved_by(Heard(), range(100), range(100, 300), kill=not is_control())
verdict(saved != RIGHT and f"the reports are {saved}, and not {RIGHT}", "each report has the latest days")
