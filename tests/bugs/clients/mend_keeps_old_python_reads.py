"""A Python stage sums `n` tokens in each firing, and is mended from n = 2 to n = 10. After the seam it must sum ten; or
the mend must be refused."""

import collections

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import kahn
import numpy as np


class Sum(kahn.Stage):
    total = kahn.Out(np.uint64, shape=1)

    def __init__(self, n):
        self.values = kahn.In(np.uint64, tokens=n)

    def fire(self, state, values):
        self.total.write(sum(int(token[0]) for token in values))
"""


def attempt(*flags):
    with Site() as site:

        def network(n):
            return site.network(
                "job",
                {
                    "ones": {"kind": "count", "tokens": 4000, "rate": 500, "start": 1, "step": 0},
                    "sum": {"kind": "python", "file": "stage.py", "parameters": {"n": n}},
                    "out": {"kind": "sink"},
                },
            )

        site.write("stage.py", STAGE)
        site.workers(1)
        site.must("submit", network(2))
        until(lambda: site.saved("job") > 100)
        mend = site.kahn("submit", network(10), "--mend", *flags)
        if mend.returncode == 2:
            print("refused:", mend.stderr.decode())
            return False
        assert mend.returncode == 0, mend.stderr
        code = site.kahn("wait", "job").returncode
        sums = collections.Counter(np.frombuffer(site.must("cat", "job", "out"), "<u8").tolist())
        print(f"--mend {' '.join(flags)}: exit {code}, sums and their counts {dict(sums)}")
        return code == 0 and 10 not in sums


assert not attempt("--afresh", "sum"), "the control failed"
conclude(
    attempt() and "the mend was accepted, but the stage read two tokens a firing to its end",
    "the mend took effect",
)
