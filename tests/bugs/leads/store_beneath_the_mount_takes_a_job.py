"""A machine's first worker starts before the store's file system is mounted (a bind mount that is not in fstab; it needs root), and so makes a store
beneath it. It ends once the real one is mounted. At the next boot, a job is submitted before the mount.
Right: that is refused, since the mount would hide the job. After `kahn init`, the store beneath can be used."""

from _leads_store import *


def trial(has_etcd):
    with Site() as site:
        disk, shared = site.dir / "disk", site.dir / "shared"
        disk.mkdir(), shared.mkdir()
        site.env |= {"XDG_STATE_HOME": str(site.dir / "state")}
        site.store = disk / "store"
        site.kahn("init", *(["--etcd", f"http://127.0.0.1:{site.etcd()}"] if has_etcd else []))
        site.store = shared / "store"
        early = site.worker()
        until(lambda: b'"address"' in site.kahn("workers", "--json", check=False).stdout, "the worker is up")
        # With etcd, it is enough that this user has opened the real store.
        if has_etcd:
            site.kill(early)
        site.run("mount", "--bind", disk, shared)
        try:
            early.wait(30)
            site.kahn("jobs")
        finally:
            site.run("umount", shared)
        network = site.network({"src": {"kind": "count", "tokens": 9}, "out": {"kind": "sink"}}, ["src>out"])
        submit = site.kahn("submit", network, check=False)
        print(f"etcd: {has_etcd}; submit exits {submit.returncode}: {submit.said[-200:]}")
        site.kahn("init")
        site.kahn("submit", network)
        return submit.returncode == 0 and f"etcd: {has_etcd}; the job went into the store beneath the mount"


verdict([trial(True), trial(False)], "the job waited for the mount")
