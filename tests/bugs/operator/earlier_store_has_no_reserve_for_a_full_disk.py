"""A directory store of an earlier release, which has no `log/reserve`, is used by this one while its disk has room (a tmpfs; it needs root).
Then a job fills the disk. Right: `cancel` and `rm` work, as they do in the control, on a store that this release has made."""

from _operators import *


def trial(maker):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=40m", "kahn-test", disk)
        try:
            store = disk / "store"
            site.kahn(store, "init", binary=maker)
            processes = {"n": {"kind": "count", "size": 1024, "rate": 10000}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            site.workers(store, 1)
            until(lambda: site.status(store, "night")["state"] == "paused", 60, "the disk is full")
            site.run("sh", "-c", f"cat /dev/zero > {disk}/other", check=False)
            codes = [
                site.kahn(store, it, "night", check=False, timeout=25).returncode for it in ("cancel", "rm")
            ]
            print(f"made by {maker}: cancel and rm exit {codes}")
            return codes == [0, 0]
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


if not trial(KAHN):
    print("the control fails")
    sys.exit(2)
verdict(not trial(os.environ["OLD"]) and "the job cannot be cancelled or removed", "the job was removed")
