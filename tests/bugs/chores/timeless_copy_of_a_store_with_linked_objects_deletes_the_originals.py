"""A store's folder `objects` becomes a symbolic link. Before this release opens it again, the store is copied with `cp -r`, which
copies the link and keeps no times. A finished job is then removed from the copy.

docs/backups.md: "A copy never changes the original". Right: the original still has the job's output. With --control it is `cp -a`."""

import sys
from pathlib import Path

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    processes = {"sky": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
    site.call("run", site.network_file(network("night", processes, ["sky>out"])), "--threads", 1)
    output = site.call("cat", "night", "out").stdout
    objects = Path(site.store, "objects")
    objects.symlink_to(objects.rename(site.dir / "larger-disk"))
    site.execute("cp", "-a" if "--control" in sys.argv else "-r", site.store, "backup")
    removed = site.call("rm", "night", "--store", "backup", check=False)

    read = site.call("cat", "night", "out", check=False)
    verdict(
        read.stdout != output
        and f"the copy's `rm` exited {removed.returncode}, and the original says: {read.said}",
        "the original has its output",
    )
