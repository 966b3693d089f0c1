"""A stage writes a DataFrame of float64 to a port of float64. Nothing is converted, so it must be saved, as on
df82f81."""

import numpy as np
from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np
import pandas as pd


class Table(kahn.Stage):
    values = kahn.In(np.uint64)
    rows = kahn.Out(np.float64, shape=(1, 2))
    memory = 400 << 20

    def fire(self, state, values):
        table = pd.DataFrame({"value": values * 1.0, "half": values / 2})
        self.rows.write(WRITTEN)
"""


def is_saved(written):
    with Site() as site:
        site.write("stage.py", STAGE.replace("WRITTEN", written))
        source, stage = {"kind": "count", "tokens": 2}, {"kind": "python", "file": "stage.py"}
        file = site.network("job", {"n": source, "table": stage, "out": {"kind": "sink"}})
        done = site.kahn("run", file, "--workers", 1, "--threads", 1)
        print(written, done.returncode, site.status("job").get("cause"))
        return np.frombuffer(site.must("cat", "job", "out")).tolist() == [0, 0, 1, 0.5]


assert is_saved("table.to_numpy()"), "the control failed"
conclude(not is_saved("table") and "a table of float64 was refused by a port of float64", "it is saved")
