"""A store's folder `log` is a symbolic link, as to a faster disk. The store is backed up with `cp -a`, as docs/backups.md says,
which copies the link. A finished job is then removed from the backup.

docs/backups.md: "A copy never changes the original". Right: the original still has the job. With --control there is no link."""

import sys
from pathlib import Path

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    site.call("init")
    if "--control" not in sys.argv:
        log = Path(site.store, "log")
        log.symlink_to(log.rename(site.dir / "faster-disk"))
    processes = {"sky": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
    site.call("run", site.network_file(network("night", processes, ["sky>out"])), "--threads", 1)
    output = site.call("cat", "night", "out").stdout
    site.execute("cp", "-a", site.store, "backup")
    removed = site.call("rm", "night", "--store", "backup", check=False)

    read = site.call("cat", "night", "out", check=False)
    verdict(
        read.stdout != output
        and f"the copy's `rm` exited {removed.returncode}, and the original says: {read.said}",
        "the original has its output",
    )
