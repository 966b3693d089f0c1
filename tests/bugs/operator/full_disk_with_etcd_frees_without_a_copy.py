"""Another program fills the disk of a directory store whose log is in etcd (a tmpfs; it needs root). In the second trial the store has no ballast.
Right: `cancel` and `rm` work, and a restore of etcd does not bring the job back without its objects."""

import shutil

from _operators import *


def trial(has_ballast):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=8m", "kahn-test", disk)
        try:
            store, etcd = disk / "store", Etcd(site).start()
            site.kahn(store, "init", "--etcd", etcd.url)
            processes = {"n": {"kind": "count"}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            etcd.save()
            if not has_ballast:
                shutil.rmtree(store / "log/ballast", ignore_errors=True)
            site.run("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
            site.kahn(store, "cancel", "night")
            site.kahn(store, "rm", "night")
            assert not list(store.glob("objects/jobs/*"))
            (disk / "other").unlink()
            etcd.restore()
            site.kahn(store, "init", "--restored")
            return b"night" in site.kahn(store, "jobs").stdout
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


verdict((trial(True) or trial(False)) and "the job is back, without its objects", "the job stays removed")
