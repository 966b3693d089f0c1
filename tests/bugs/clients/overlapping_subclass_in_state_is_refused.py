"""A stage keeps an astropy table and its last rows in its state, or two windows of a mapped file. Such states can be
pickled, so the jobs must finish, as on df82f81."""

import numpy as np
from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np
from astropy.table import Table


class Keep(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.float64, shape=1)
    memory, state_bytes = 400 << 20, 1 << 20

    def fire(self, state, values):
        x = float(values[0]) + np.arange(4.0)
        table, mapped = Table({"a": x}), np.memmap("/bin/sh", mode="r")
        state.one, state.other = KEPT
        self.result.write(x[0])
"""
CASES = {
    "control": "table, table[1:].copy()",
    "table": "table, table[1:]",
    "mapped": "mapped[:8], mapped[4:12]",
}

failed = []
with Site() as site:
    for name, kept in CASES.items():
        site.write(f"{name}_stage.py", STAGE.replace("KEPT", kept))
        stage = {"kind": "python", "file": f"{name}_stage.py"}
        file = site.network(
            name, {"n": {"kind": "count", "tokens": 9}, "keep": stage, "out": {"kind": "sink"}}
        )
        done = site.kahn("run", file, "--workers", 1, "--threads", 1)
        print(name, done.returncode, site.status(name).get("cause"))
        if done.returncode or np.frombuffer(site.must("cat", name, "out")).tolist() != list(range(9)):
            failed.append(name)
assert "control" not in failed, "the control failed"
conclude(failed and f"these states failed their jobs: {failed}", "all finish")
