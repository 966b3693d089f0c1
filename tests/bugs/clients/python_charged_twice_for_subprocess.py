"""A Python stage that has about 90 of its 128 MiB resident runs `true` with `subprocess`. It stays within its
declaration, so the job must finish."""

from _clients import Site, conclude

STAGE = """
import subprocess

import kahn
import numpy as np


class Call(kahn.Stage):
    values = kahn.In(np.uint64)
    same = kahn.Out(np.uint64)

    def __init__(self, scratch_mib):
        self.scratch_mib = scratch_mib

    def fire(self, state, values):
        scratch = np.ones(self.scratch_mib << 20, np.uint8)
        for _ in range(20):
            subprocess.run(["true"], check=True)
        self.same.write(values * scratch[0])
"""


def attempt(scratch_mib):
    with Site() as site:
        site.write("stage.py", STAGE)
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 150},
                "call": {"kind": "python", "file": "stage.py", "parameters": {"scratch_mib": scratch_mib}},
                "out": {"kind": "sink"},
            },
        )
        # The worker has no room for twice as much.
        code = site.kahn(
            "run", network, "--workers", 1, "--threads", 1, "--memory", "176MiB", timeout=140
        ).returncode
        print(
            f"{scratch_mib} MiB of scratch: exit {code}", (site.status("job")["cause"] or "").split("\n")[0]
        )
        return code != 0


assert not attempt(1), "the control failed"
conclude(attempt(50) and "Python was killed for memory that it does not have", "the job finished")
