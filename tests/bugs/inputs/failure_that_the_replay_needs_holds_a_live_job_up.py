"""A live job replays, and a Python stage now fails in a firing whose output is saved. No run can get past it, so no checkpoint can
be taken just before the failure.

Right: the job is `failed` well before the minute that a slow replay gets. With --control it has no live source."""

import shutil
import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAGE = """
import os

import kahn
import numpy as np


class Copy(kahn.Stage):
    numbers = kahn.In(np.uint64, 1)
    copies = kahn.Out(np.uint64, 1)

    def __init__(self, mark):
        self.mark = mark

    def fire(self, state, numbers):
        assert not os.path.exists(self.mark)
        self.copies.write(numbers)
"""

with Site() as site:
    (site.dir / "stage.py").write_text(STAGE)
    mark = site.dir / "mark"
    processes = {
        "numbers": {"kind": "count", "rate": 10},
        "copy": {"kind": "python", "file": "stage.py", "parameters": {"mark": str(mark)}},
        "out": {"kind": "sink"},
        "quiet": {"kind": "count", "rate": 1} if "--control" in sys.argv else {"kind": "live"},
        "rest": {"kind": "sink"},
    }
    worker = site.launch_worker("--allow-programs", memory="1GiB")
    site.call(
        "submit", site.network_file(network("job", processes, ["numbers>copy", "copy>out", "quiet>rest"]))
    )
    until(lambda: site.saved("job", "out"), 60, "some output is saved")
    worker.kill()
    worker.wait()
    for checkpoints in site.dir.glob("store/objects/jobs/*/checkpoints"):
        shutil.rmtree(checkpoints)
    mark.touch()
    site.launch_worker("--allow-programs", memory="1GiB")
    until(lambda: "`copy` failed" in (site.status("job")["cause"] or ""), 60, "the stage fails")
    waited = site.call("wait", "job", check=False, timeout=120)
    status = site.status("job")
    assert status["state"] == "failed" and "`copy` failed" in waited.said, waited.said
    recovered_at = max(
        event["time"] for event in site.events("job") if event["event"] == "failure" and not event["fatal"]
    )
    seconds = status["stopped_at"] - recovered_at
    verdict(
        seconds > 50 and f"the job stood still for {seconds:.0f} s", f"the job failed after {seconds:.0f} s"
    )
