"""A Python stage whose state holds an instance of the user's own class, and an enum's member, is mended with corrected
code. After the seam the new code must run, and the member must still equal itself; or the mend must be refused."""

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import enum

import kahn
import numpy as np


class Mode(enum.Enum):
    ON = 1
    OFF = 2


class Meter:
    def read(self, values):
        return int(values[0]) * FACTOR


class Measure(kahn.Stage):
    values = kahn.In(np.uint64)
    rows = kahn.Out(np.uint64, shape=3)

    def start(self, state):
        state.meter, state.mode = Meter(), Mode.ON

    def fire(self, state, values):
        self.rows.write([int(values[0]) * FACTOR, state.meter.read(values), state.mode == Mode.ON])
"""


def attempt(*flags):
    with Site() as site:
        site.write("stage.py", STAGE.replace("FACTOR", "1"))
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 3001, "rate": 400},
                "measure": {"kind": "python", "file": "stage.py"},
                "out": {"kind": "sink"},
            },
        )
        site.workers(2)
        site.must("submit", network)
        until(lambda: site.saved("job") > 1000)
        site.write("stage.py", STAGE.replace("FACTOR", "10"))
        mend = site.kahn("submit", network, "--mend", *flags)
        if mend.returncode == 2:
            print("refused:", mend.stderr.decode())
            return False
        assert mend.returncode == 0, mend.stderr
        code = site.kahn("wait", "job").returncode
        last = np.frombuffer(site.must("cat", "job", "out"), "<u8")[-3:].tolist()
        print(f"--mend {' '.join(flags)}: exit {code}, last row {last}, right is [30000, 30000, 1]")
        return code == 0 and last != [30000, 30000, 1]


assert not attempt("--afresh", "measure"), "the control failed"
conclude(
    attempt() and "the mended job ran the old helper's code, or lost its enum, and finished with exit 0",
    "the mended job ran the new code, or was refused",
)
