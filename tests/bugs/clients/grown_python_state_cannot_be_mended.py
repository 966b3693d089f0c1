"""A Python stage's state passes its `state_bytes`, and the job fails with the advice to raise that. The job must then be
able to go on, by `--mend` or by a plain resume, as it can after its `fire` has raised."""

import numpy as np
from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np


class Distinct(kahn.Stage):
    values = kahn.In(np.uint64)
    count = kahn.Out(np.uint64, shape=1)

    def __init__(self, state_bytes, most):
        self.state_bytes, self.most = state_bytes, most

    def start(self, state):
        state.seen = {}

    def fire(self, state, values):
        state.seen[int(values[0])] = True
        assert len(state.seen) <= self.most
        self.count.write(len(state.seen))
"""


def attempt(**first):
    with Site() as site:

        def run(parameters, *flags):
            network = site.network(
                "job",
                {
                    "numbers": {"kind": "count", "tokens": 3000, "rate": 250},
                    "distinct": {"kind": "python", "file": "stage.py", "parameters": parameters},
                    "out": {"kind": "sink"},
                },
            )
            done = site.kahn("run", network, "--workers", 1, *flags)
            said = [line for line in done.stderr.decode().splitlines() if "failed" in line or "error" in line]
            print(
                f"{parameters} {' '.join(flags)}: exit {done.returncode}",
                *(line[-110:] for line in said[-1:]),
            )
            return done.returncode == 0

        site.write("stage.py", STAGE)
        fixed = {"state_bytes": 1 << 20, "most": 3000}
        has_finished = run(fixed | first) or run(fixed, "--mend") or run(fixed)
        return not has_finished or site.must("cat", "job", "out") != np.arange(1, 3001, dtype="<u8").tobytes()


assert not attempt(most=1000), "the control failed"
conclude(attempt(state_bytes=4000) and "the job can neither be mended nor resumed", "the job went on")
