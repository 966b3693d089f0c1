"""A running job uses up the inodes of its directory store's disk (an ext4 on a loop device, which needs root), while blocks are left.
Right: its cause says that the store or the log is full. In the control, the blocks run out instead."""

from _operators import *


def cause(*flags):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("truncate", "-s", "128M", "image")
        site.run("mkfs.ext4", "-q", "-m", 0, *flags, "image")
        site.run("mount", "-o", "loop", "image", disk)
        try:
            store = disk / "store"
            processes = {"n": {"kind": "count", "rate": 2000}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            (worker,) = site.workers(store, 1)
            until(lambda: site.saved(store, "night"), 60, "output is saved")
            if not flags:
                site.run("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
            seen = lambda: site.status(store, "night")["cause"] or ""
            until(lambda: re.search("log is full|no worker", seen()), 80, "the job has a cause", 0.5)
            print(
                f"{os.statvfs(disk).f_favail} inodes are free; the worker is up: {worker.poll() is None}; cause: {seen()}"
            )
            return seen()
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


assert "full" in cause(), "the control fails"
said = cause("-N", 128)
verdict("full" not in said and f"the disk has no inodes, and the cause is `{said}`", "the cause is true")
