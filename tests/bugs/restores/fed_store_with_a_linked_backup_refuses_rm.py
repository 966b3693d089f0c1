"""A directory store is backed up with `cp -al`. A job is then fed, no worker starts, and the disk (a tmpfs; it needs root) fills up.

docs/backups.md: "A full store still takes `cancel`, `rm` and `export --free`". Right: `rm` of that job, whose input the backup does not
share, frees its room. With --control the backup is made with `cp -a`."""

import shutil
import sys

from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    disk = site.dir / "disk"
    disk.mkdir()
    site.execute("mount", "-t", "tmpfs", "-o", "size=32m", "kahn-test", disk)
    try:
        site.store = disk / "store"
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.call("submit", site.network_file(network("tuesday", processes, ["sky>out"])))
        site.call("cancel", "tuesday")
        site.execute("cp", "-a" if "--control" in sys.argv else "-al", site.store, disk / "backup")
        site.call("feed", "tuesday", "sky", input=bytes(4 << 20))
        site.execute("sh", "-c", f"cat /dev/zero >> {disk}/other", check=False)
        tries = [site.attempt(site.binary, "rm", "tuesday", check=False, timeout=20) for _ in range(2)]
        free = shutil.disk_usage(disk).free
    finally:
        end(*site.children)
        site.execute("umount", disk)
    verdict(
        free < 2 << 20
        and f"`rm` exits {[it.returncode for it in tries]}, and frees {free} bytes: {tries[-1].said!r}",
        "the job is removed",
    )
