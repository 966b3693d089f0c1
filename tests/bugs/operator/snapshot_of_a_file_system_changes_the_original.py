"""A directory store whose log is in etcd is copied block by block, as a snapshot of its volume is (a loop device; it needs root). The copy is
mounted elsewhere while the original is not, and `kahn rm` is run on it. Right: that is refused, and the copy can still be read.
The store itself works at any path: at once after a rename, and at another mount point once a worker shows that it is the original."""

from _operators import *

with Site() as site:
    etcd, disk, elsewhere = Etcd(site).start(), site.dir / "disk", site.dir / "elsewhere"
    disk.mkdir(), elsewhere.mkdir()
    site.run("truncate", "-s", "64M", "image")
    site.run("mkfs.ext4", "-q", "image")
    site.run("mount", "-o", "loop", "image", disk)
    try:
        store = disk / "store"
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("monday", processes, [("n", "out")]))
        workers = site.workers(store, 1)
        site.kahn(store, "wait", "monday")
        site.kill(*workers)
        site.run("umount", disk)

        site.run("cp", "image", "snapshot")
        site.run("mount", "-o", "loop", "snapshot", elsewhere)
        removal = site.kahn(elsewhere / "store", "rm", "monday", check=False)
        copied = site.kahn(elsewhere / "store", "cat", "monday", "out", check=False).stdout
        site.run("umount", elsewhere)
        site.run("mount", "-o", "loop", "image", disk)
        store = store.rename(disk / "renamed")
        original = site.kahn(store, "cat", "monday", "out", check=False).stdout
        print(
            f"rm exited {removal.returncode} ({removal.said}); {len(copied)} and {len(original)} bytes are left"
        )

        site.kahn(store, "submit", site.network("tuesday", processes, [("n", "out")]))
        site.workers(store, 1)
        site.kahn(store, "wait", "tuesday")
        # As on another machine, the first path leads nowhere.
        there = f'mount --bind {disk} {elsewhere} && umount {disk} && exec "$@"'
        line = [
            "unshare",
            "-m",
            "sh",
            "-c",
            there,
            "sh",
            KAHN,
            "rm",
            "--store",
            elsewhere / "renamed",
            "tuesday",
        ]
        until(lambda: site.run(*line, check=False).returncode == 0, 60, "the original at another path")
    finally:
        site.kill(*site.children)
        site.run("umount", disk, elsewhere, check=False)
verdict(
    not len(copied) == len(original) == 8000 and "`rm` on the snapshot removed the original's job",
    "the snapshot could only be read",
)
