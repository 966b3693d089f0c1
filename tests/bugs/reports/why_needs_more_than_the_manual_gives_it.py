"""docs/deadlocks.md says that "`kahn why JOB` shows the waits of a running job", but that command is refused.

It is right if the command works, or if the page no longer gives it. `--control` also names a process.
"""

import os
import sys
from pathlib import Path

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

is_documented = "`kahn why JOB`" in Path(os.environ["KAHN_SOURCE"], "docs/deadlocks.md").read_text()
with Site() as site:
    site.launch_worker()
    site.call(
        "submit",
        site.network_file(
            network("quiet", {"input": {"kind": "live"}, "out": {"kind": "sink"}}, ["input>out"])
        ),
    )
    until(lambda: site.status("quiet")["state"] == "running", 30, "the job did not start")
    done = site.call("why", "quiet", *["out"] * ("--control" in sys.argv), check=False)
verdict(
    is_documented
    and done.returncode
    and f"`kahn why JOB` exited {done.returncode}: {' '.join(done.said.split()[:10])}",
    "the manual's command works",
)
