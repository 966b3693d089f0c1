"""A Python stage sums powers in an astropy table's column of big-endian floats, as a FITS file gives them. It writes their bytes at the end.
Its worker is killed on the way.

docs/promises.md: every sink saves exactly what the network gives, whatever fails. Right: the bytes are big-endian. With --control nothing is killed."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict
from astropy.table import Table

RIGHT = [2.0] * 4


class Powers(kahn.Stage):
    antenna = kahn.In(np.uint64, 1)
    rows = kahn.Out(np.uint8, 32)
    memory = 256 << 20

    def start(self, state):
        state.table = Table({"power": np.zeros(4, ">f8")})

    def fire(self, state, antenna):
        state.table["power"][int(antenna[0])] += 1

    def finish(self, state):
        self.rows.write(state.table["power"].tobytes())


saved = saved_by(Powers(), range(4), range(4), kill=not is_control())
saved = np.array(saved).view(">f8").tolist()
verdict(saved != RIGHT and f"the sums read {saved}, and not {RIGHT}", "the sums are big-endian")
