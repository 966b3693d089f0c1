"""A stage builds a table of 160 MiB in `open`, as it has declared, and keeps one column of it, 320 KiB, in its state.
Its worker is killed once. It keeps to its declarations, so its job must finish, as on df82f81."""

import time

from _clients import Site, conclude, until

STAGE = """
import kahn
import numpy as np


class Gains(kahn.Stage):
    values = kahn.In(np.uint64)
    total = kahn.Out(np.float64, shape=1)
    table_bytes, state_bytes = 160 << 20, 1 << 20

    def open(self):
        self.table = np.ones((40960, 512))

    def fire(self, state, values):
        state.gains = self.table[:, int(values[0])]COPY
        # It would be allowed to pass its declaration, so it checks that itself.
        assert int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10 <= 128 + 160
        self.total.write(state.gains.sum())
"""


def finishes(copy):
    with Site() as site:
        site.write("stage.py", STAGE.replace("COPY", copy))
        source, stage = {"kind": "count", "tokens": 150, "rate": 10}, {"kind": "python", "file": "stage.py"}
        file = site.network("job", {"n": source, "gains": stage, "out": {"kind": "sink"}})
        (worker,) = site.workers(1)
        site.must("submit", file)
        until(lambda: site.saved("job"))
        time.sleep(11)
        worker.kill()
        site.worker()
        done = site.kahn("wait", "job")
        print(f"{copy or 'a view'}: exit {done.returncode};", str(site.status("job").get("cause"))[:200])
        return done.returncode == 0


assert finishes(".copy()"), "the control failed"
conclude(not finishes("") and "a stage that keeps to its declarations was killed for memory", "it finishes")
