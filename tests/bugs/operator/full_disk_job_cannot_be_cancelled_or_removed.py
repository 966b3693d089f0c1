"""A running job fills the disk of its directory store (a 3 MiB tmpfs; it needs root). "`rm` works on a full disk."
Right: `cancel` and then `rm`, or `rm` alone, or `export --free`, makes room. The control cancels the job before the disk is full."""

import shutil

from _operators import *


def trial(is_cancelled_in_time):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=3m", "kahn-test", disk)
        try:
            store, free = disk / "store", lambda: shutil.disk_usage(disk).free
            processes = {"n": {"kind": "count", "size": 64, "rate": 2000}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            site.workers(store)
            if is_cancelled_in_time:
                until(lambda: free() < 1 << 20, 60, "the disk fills")
                site.kahn(store, "cancel", "night")
                site.run("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
            until(lambda: free() < 20000, 60, "the disk is full")
            time.sleep(12)
            print(
                f"cancelled in time: {is_cancelled_in_time}; {free()} bytes are free; cause: {site.status(store, 'night')['cause']}"
            )
            for words in [("cancel", "night"), ("rm", "night"), ("export", "night", "archive", "--free")]:
                done = site.kahn(store, *words, check=False, timeout=40)
                print(f"  {words[0]} exited {done.returncode}: {(done.said.splitlines() or [''])[-1][:200]}")
                if free() > 500_000:
                    return True
            return False
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


assert trial(True), "the control fails"
verdict(
    not trial(False) and "the job that filled the disk can be neither cancelled, removed nor freed",
    "room was made",
)
