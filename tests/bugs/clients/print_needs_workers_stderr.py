"""A Python stage prints, on a worker whose standard error is on a full disk, closed or unread. The lines must be
dropped, and the job must finish."""

import os
import subprocess

from _clients import KAHN, Site, conclude

STAGE = """
import kahn
import numpy as np


class Pass(kahn.Stage):
    values = kahn.In(np.uint64)
    same = kahn.Out(np.uint64)

    def fire(self, state, values):
        print("at", values, "-" * 80)
        self.same.write(values)
"""


def attempt(mode):
    with Site() as site:
        site.write("stage.py", STAGE)
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 3000},
                "pass": {"kind": "python", "file": "stage.py"},
                "out": {"kind": "sink"},
            },
        )
        near, far = os.pipe()
        if mode == "closed":
            os.close(near)
        stderr = {"full": open("/dev/full", "wb"), "sound": subprocess.DEVNULL}.get(mode, far)
        site.started.append(
            subprocess.Popen(
                [KAHN, "worker", "--threads", "1", "--allow-programs"], env=site.env, stderr=stderr
            )
        )
        site.must("submit", network)
        try:
            site.kahn("wait", "job", timeout=40)
        except subprocess.TimeoutExpired:
            pass
        status = site.status("job")
        print(
            f"{mode}: {status['state']}:",
            (status["cause"] or (status["stall"] or {}).get("cause", "")).split("\n")[0],
        )
        return status["state"] != "finished"


assert not attempt("sound"), "the control failed"
wrong = [mode for mode in ("full", "closed", "unread") if attempt(mode)]
conclude(
    wrong and f"the job fails or hangs if standard error is {', '.join(wrong)}", "the job finished each time"
)
