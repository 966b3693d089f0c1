"""A machine's first worker starts before the store's file system is mounted (a bind mount that is not in fstab; it needs root), and so makes a store
beneath it. Right: once the store is mounted and the worker has been restarted, it runs the job with the disk that it has."""

from _leads_store import *

with Site() as site:
    disk, shared = site.dir / "disk", site.dir / "shared"
    disk.mkdir(), shared.mkdir()
    site.store = disk / "store"
    processes = {"src": {"kind": "count", "tokens": 9}, "out": {"kind": "sink"}}
    site.kahn("submit", site.network(processes, ["src>out"]))
    site.store = shared / "store"
    start = lambda: site.worker("--disk", site.dir / "own", "--disk-size", "512MiB")
    early = start()
    until(lambda: b'"address"' in site.kahn("workers", "--json", check=False).stdout, "the worker is up")
    site.run("mount", "--bind", disk, shared)
    try:
        assert early.wait(30) == 1
        worker = start()
        until(
            lambda: worker.poll() is not None or site.status()["state"] == "finished",
            "the job or the worker ends",
        )
        fault = worker.poll() is not None and worker.log.read_text().strip().splitlines()[-1]
    finally:
        site.kill(*site.children)
        site.run("umount", shared)
verdict([fault], "the worker ran the job")
