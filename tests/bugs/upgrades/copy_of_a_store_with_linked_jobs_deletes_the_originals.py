"""A store's `objects/jobs`, which has all its bulk, is a symbolic link to another disk. The store is copied with `cp -a`, and a
finished job is removed from the copy.

docs/backups.md: "A copy never changes the original". CHANGELOG.md: "If one of a store's folders is a symbolic link, a copy of that
link can only be read." Right: the original keeps the job's output. With --control the link is `objects` itself."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    processes = {"numbers": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
    site.call(
        "run", site.network_file(network("job", processes, ["numbers>out"])), "--workers", 1, "--threads", 1
    )
    folder = Path(site.store, "objects" if "--control" in sys.argv else "objects/jobs")
    folder.rename(site.dir / "disk")
    folder.symlink_to(site.dir / "disk")
    site.call("init")
    saved = site.call("cat", "job", "out").stdout

    site.execute("cp", "-a", site.store, "copy")
    removed = site.call("rm", "job", "--store", "copy", check=False)
    read = site.call("cat", "job", "out", check=False, may_time_out=True, timeout=20)
    verdict(
        read.stdout != saved
        and f"`rm` in the copy exits {removed.returncode}, and the original says: {read.said}",
        "the original has its output",
    )
