"""A Python stage keeps one column of each big-endian token in `state`, and writes their bytes at the end. They must be
the bytes that came in, or the job must fail."""

from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np


class Column(kahn.Stage):
    rows = kahn.In(">u2", shape=(-1, 2))
    column = kahn.Out(np.uint8, most=1000)

    def __init__(self, copies):
        self.copies = copies

    def start(self, state):
        state.parts = []

    def fire(self, state, rows):
        state.parts.append(rows[:, 0].copy() if self.copies else rows[:, 0])

    def finish(self, state):
        self.column.write(b"".join(part.tobytes() for part in state.parts))
"""


def attempt(copies):
    with Site() as site:
        site.write("stage.py", STAGE)
        site.write("rows.bin", b"ab..cd.." * 20)
        network = site.network(
            "job",
            {
                "rows": {"kind": "read_records", "path": "rows.bin", "size": 4, "records": 2},
                "column": {"kind": "python", "file": "stage.py", "parameters": {"copies": copies}},
                "out": {"kind": "sink"},
            },
        )
        code = site.kahn("run", network, "--workers", 1).returncode
        saved = site.kahn("cat", "job", "out").stdout
        print(f"copies={copies}: exit {code}, saved {saved[:16]}...")
        return code == 0 and saved != b"abcd" * 20


assert not attempt(True), "the control failed"
conclude(
    attempt(False) and "bytes in the state were swapped, with no fault and exit 0", "the bytes are right"
)
