"""A `command` is told to write to /dev/stdout, as many programs must be. The job is submitted by a script whose output goes to a log file,
as under `nohup`, cron or Slurm.

Right: the job finishes. With --control, the output of `submit` goes to a pipe."""

import subprocess

from _commands import CONTROL, Commands

from _harness.site import KAHN
from _harness.verdicts import verdict

with Commands() as site, open(site.dir / "night.log", "a") as log:
    print("the night begins", file=log, flush=True)
    file = site.file_for("dd", "of=/dev/stdout", "status=none")
    subprocess.run(
        [KAHN, "submit", file], env=site.env, stdout=subprocess.PIPE if CONTROL else log, check=True
    )
    site.feed(b"a line.\n")
    waited, saved = site.outcome()
    verdict(saved != b"a line.\n" and f"it saved {saved}: {waited.said}", "the job finished")
