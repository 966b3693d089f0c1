"""A directory store is backed up with `cp -al`. A later night then saves output, and the disk (a tmpfs; it needs root) fills up.

docs/backups.md: "A full store still takes `cancel`, `rm` and `export --free`". Right: `rm` of that night, which the backup does not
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
        processes = {"n": {"kind": "count", "tokens": 1000, "size": 4096}, "out": {"kind": "sink"}}
        run = lambda name: site.call(
            "run", site.network_file(network(name, processes, ["n>out"])), "--workers", 1
        )
        run("monday")
        site.execute("cp", "-a" if "--control" in sys.argv else "-al", site.store, disk / "backup")
        run("tuesday")
        site.execute("sh", "-c", f"cat /dev/zero >> {disk}/other", check=False)
        tries = [site.attempt(site.binary, "rm", "tuesday", check=False, timeout=20) for _ in range(2)]
        free = shutil.disk_usage(disk).free
    finally:
        end(*site.children)
        site.execute("umount", disk)
    verdict(
        free < 2 << 20
        and f"`rm` exits {[it.returncode for it in tries]}, and frees {free} bytes: {tries[-1].said!r}",
        "the night is removed",
    )
