"""Two Python stages pass counts as int64, and tokens wait before the slower one. A mend changes that port to float64 at
both ends. The waiting tokens must still be read as the numbers that they were; or the mend must be refused."""

import numpy as np
from _clients import Site, conclude, until

TOKENS = 600
STAGES = """
import time

import kahn
import numpy as np


class Count(kahn.Stage):
    values = kahn.In(np.uint64)

    def __init__(self, type, label):
        self.counts, self.label = kahn.Out(type, shape=1), label

    def fire(self, state, values):
        self.counts.write(int(values[0]))


class Slow(kahn.Stage):
    out = kahn.Out(np.float64, shape=1)

    def __init__(self, type):
        self.counts = kahn.In(type)

    def fire(self, state, counts):
        time.sleep(0.02)
        self.out.write(float(counts[0]))
"""


def attempt(mended):
    with Site() as site:

        def network(type, label):
            python = {"kind": "python", "file": "stages.py"}
            processes = {
                "n": {"kind": "count", "tokens": TOKENS},
                "count": {**python, "class": "Count", "parameters": {"type": type, "label": label}},
                "slow": {**python, "class": "Slow", "parameters": {"type": type}},
                "out": {"kind": "sink"},
            }
            processes["count"]["group"], processes["slow"]["group"] = "first", "second"
            return site.network("job", processes, capacity=800)

        site.write("stages.py", STAGES)
        site.workers(2)
        site.must("submit", network("int64", "old"), "--workers", 2)
        until(lambda: site.saved("job") > 80)
        mend = site.kahn("submit", network(mended, "new"), "--mend")
        assert mend.returncode in (0, 2), mend.stderr
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"))
        wrong = saved[saved != np.arange(len(saved))]
        print(f"to {mended}: mend {mend.returncode} {mend.stderr.decode()}, job {code}, wrong: {wrong[:3]}")
        return len(wrong)


assert not attempt("int64"), "the control failed"
wrong = attempt("float64")
conclude(wrong and f"{wrong} waiting int64 tokens were read as float64", "every number is right")
