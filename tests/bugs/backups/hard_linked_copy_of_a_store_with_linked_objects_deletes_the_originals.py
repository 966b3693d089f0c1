"""A store's folder `objects` is a symbolic link, as to a larger disk. The store is backed up with `cp -al`, which gives that link a
second name. A finished job is then removed from the backup.

docs/backups.md: "A copy never changes the original". Right: the original still has the job's output. With --control there is no link."""

import sys
from pathlib import Path

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    site.call("init")
    if "--control" not in sys.argv:
        objects = Path(site.store, "objects")
        objects.symlink_to(objects.rename(site.dir / "larger-disk"))
    processes = {"sky": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
    site.call("run", site.network_file(network("night", processes, ["sky>out"])), "--threads", 1)
    output = site.call("cat", "night", "out").stdout
    site.execute("cp", "-al", site.store, "backup")
    removed = site.call("rm", "night", "--store", "backup", check=False)

    read = site.call("cat", "night", "out", check=False)
    verdict(
        read.stdout != output
        and f"the copy's `rm` exited {removed.returncode}, and left {list(Path(site.store).glob('objects/jobs/*'))} of the original's jobs: {read.said}",
        "the original has its output",
    )
