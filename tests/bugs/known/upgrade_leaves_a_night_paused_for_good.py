"""An observation of the release d23b0ef is unfinished when the cluster is upgraded by the steps of docs/formats.md.

"A build opens the stores of earlier ones, and resumes their jobs". Right: the night goes on, by itself, by the same command again,
or after `--mend`, with or without `--afresh`. Control: the old build's worker is started again.
"""

import os
import sys

from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

NIGHT = [
    "observe",
    "--name",
    "night",
    "--antennas",
    "4",
    "--channels",
    "64",
    "--sample-rate",
    "128e3",
    "--integration",
    "2",
    "--seconds",
    "600",
    "--pace",
    "2",
    "--submit",
]

with Site() as site:
    site.binary = os.environ["D23B0EF"]
    worker = site.launch_worker()
    site.await_workers(1)
    site.call(*NIGHT)
    until(lambda: site.saved("night", "verdicts") >= 10, 60, "the night saves output")
    end(worker)
    before = site.saved("night", "verdicts")

    site.binary = site.binary if "--control" in sys.argv else KAHN
    site.launch_worker()
    goes_on = lambda seconds: comes_true(lambda: site.saved("night", "verdicts") > before, seconds)
    for flags in [] if goes_on(20) else [[], ["--mend"], ["--mend", "--afresh", "gain_table,solver_*"]]:
        done = site.call(*NIGHT, *flags, check=False)
        print(f"{flags}: exit {done.returncode}: {done.said}")
    status = site.status("night")
    verdict(
        not goes_on(10)
        and f"the night is {status['state']}, and no command carries it on: {status['cause']}",
        "the night goes on",
    )
