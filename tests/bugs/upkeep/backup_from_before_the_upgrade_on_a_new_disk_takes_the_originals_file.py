"""A directory store of the last release is the first thing on its disk. As the upgrade's steps say, it is backed up, to another new
disk, where `objects/` gets the same inode number. (The disks are tmpfs, which needs root.) A job with a `write_file` has yet to start.
The upgrade is tried out on the backup, beside the original, with test input.

Right: the backup's job waits, and makes no file. With --control the original is upgraded before it is backed up."""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.site import KAHN
from _harness.stores import Stores
from _harness.verdicts import verdict

with Stores() as site:
    data, spare, file = (site.dir / name for name in ("data", "spare", "night.bin"))
    for disk in data, spare:
        disk.mkdir()
        site.execute("mount", "-t", "tmpfs", "kahn-test", disk)
    try:
        original, backup = data / "store", spare / "store"
        processes = {"sky": {"kind": "live"}, "out": {"kind": "write_file", "path": str(file)}}
        network = site.network("night", processes, ["sky>out"])
        site.kahn(original, "submit", network, binary=os.environ["RELEASE_36BDD967"])
        if "--control" in sys.argv:
            site.kahn(original, "submit", network, binary=KAHN)
        site.execute("cp", "-a", original, spare)
        print("the inodes of `objects`:", [(it / "objects").stat().st_ino for it in (original, backup)])

        site.workers(backup, 1, "--allow-programs")
        site.kahn(backup, "feed", "night", "sky", input=b"a test. ")
        site.kahn(backup, "wait", "night", check=False, timeout=8)
        status = site.status(backup, "night")
        print(f"the backup's job is {status['state']}: {status['cause']}")
        verdict(
            file.exists() and f"the backup has written {file.read_bytes()} to the original's file",
            "the backup has made no file",
        )
    finally:
        site.kill(*site.children)
        site.execute("umount", data, spare, check=False)
