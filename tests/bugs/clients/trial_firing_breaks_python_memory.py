"""A Python stage passes on tokens of 24 MiB. One firing takes about 85 of its declared 128 MiB, so the job must finish."""

from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np


class Pass(kahn.Stage):
    values = kahn.In(np.uint64)
    same = kahn.Out(np.uint64)
    peak = kahn.Out(np.uint64, shape=1)

    def __init__(self, table_bytes):
        self.table_bytes = table_bytes

    def fire(self, state, values):
        self.same.write(values)

    def finish(self, state):
        self.peak.write(int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10)
"""


def attempt(table_bytes):
    with Site() as site:
        site.write("stage.py", STAGE)
        processes = {
            "numbers": {"kind": "count", "tokens": 12, "size": "24MiB"},
            "pass": {"kind": "python", "file": "stage.py", "parameters": {"table_bytes": table_bytes}},
            "hash": {"kind": "zip"},
            "out": {"kind": "sink"},
            "peak": {"kind": "sink"},
        }
        channels = [("numbers", "pass"), ("pass.same", "hash"), ("hash", "out"), ("pass.peak", "peak")]
        code = site.kahn(
            "run", site.network("job", processes, channels), "--workers", 1, "--threads", 1
        ).returncode
        peak = int.from_bytes(site.must("cat", "job", "peak"), "little")
        print(
            f"table_bytes={table_bytes}: exit {code};",
            (site.status("job")["cause"] or f"its peak was {peak} MiB").split("\n")[0],
        )
        return code != 0 or peak > 128 + (table_bytes >> 20)


# A stage that declares over 8 MiB of tables has no trial firings.
assert not attempt(9 << 20), "the control failed"
conclude(attempt(0) and "kahn's own trial firing took the stage past its memory", "the job finished")
