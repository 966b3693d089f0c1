"""A fast job fills the disk of its directory store (a tmpfs; it needs root). Then 200 MiB of room is made, by deleting another file.
Right: the job goes on, so most of that room becomes saved output, which `export --free` could take out again.
In the control, the worker is started again once there is room."""

import shutil

from _operators import *

ROOM = 200 << 20


def trial(is_restarted):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=260m", "kahn-test", disk)
        try:
            store = disk / "store"
            site.run("fallocate", "-l", ROOM, disk / "other")
            processes = {"n": {"kind": "count", "size": 1024, "rate": 50000}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            workers = site.workers(store, 1)
            until(lambda: site.status(store, "night")["state"] == "paused", 60, "the disk is full")
            time.sleep(3)
            if is_restarted:
                site.kill(*workers)
            before = site.saved(store, "night")
            (disk / "other").unlink()
            if is_restarted:
                site.workers(store, 1)
            try:
                until(lambda: site.saved(store, "night") - before > ROOM / 2, 20, "it goes on", 0.5)
            except TimeoutError:
                pass
            gained, free = site.saved(store, "night") - before, shutil.disk_usage(disk).free
            print(
                f"restarted: {is_restarted}; {gained >> 20} MiB more is saved, and {free >> 20} MiB is free"
            )
            return gained > ROOM / 2
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


assert trial(True), "the control fails"
verdict(
    not (trial(False) and trial(False))
    and "the room went to objects that cannot be saved before an earlier one, for which there is then no room",
    "the room became saved output",
)
