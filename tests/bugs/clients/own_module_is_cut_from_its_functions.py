"""A stage reads its table in `open`, as the manual advises, through a module of the user's own: `gains.load(path)`.
`fire` then reads `gains.TABLE`. Nothing changes after `open`, and no worker fails.
Right: the job saves what plain Python computes, or the stage is refused."""

import numpy as np
from _clients import Site, conclude

GAINS = """
import numpy as np

TABLE = np.ones(4)

def load(path):
    global TABLE
    TABLE = np.loadtxt(path)

def table():
    return TABLE
"""
STAGE = """
import gains
import kahn
import numpy as np

class Calibrate(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, 1)

    def __init__(self, path):
        self.path = path

    def open(self):
        gains.load(self.path)

    def fire(self, state, values):
        self.out.write(LOOK_UP[values[0]])
"""


def trial(look_up):
    with Site() as site:
        site.write("gains.py", GAINS)
        site.write("stage.py", STAGE.replace("LOOK_UP", look_up))
        table = site.write("gains.txt", "2 3 4 5\n")
        processes = {
            "numbers": {"kind": "count", "tokens": 4},
            "calibrate": {"kind": "python", "file": "stage.py", "parameters": {"path": str(table)}},
            "out": {"kind": "sink"},
        }
        done = site.kahn("run", site.network("job", processes), "--workers", 1)
        saved = None if done.returncode else np.frombuffer(site.must("cat", "job", "out")).tolist()
        print(f"{look_up}: exit {done.returncode}, {saved}")
        return saved


assert trial("gains.table()") == [2, 3, 4, 5], "the control failed"
saved = trial("gains.TABLE")
conclude(
    saved not in (None, [2, 3, 4, 5]) and f"it saved {saved} for [2, 3, 4, 5], with exit 0",
    "the stage saw the table that it had loaded, or was refused",
)
