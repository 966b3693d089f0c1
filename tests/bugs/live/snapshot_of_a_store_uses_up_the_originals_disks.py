"""A directory store's file system is copied block by block, which needs root, while a night keeps its samples on the workers'
disks. The snapshot is mounted beside the original. Once the night is removed there, its workers would overwrite those samples.
Right: the snapshot's worker refuses its disk. The original's takes it, even when that is mounted at another path."""

import subprocess

from _disks import fill, takes_disk
from _live import Cluster, verdict

with Cluster(3, ["--disk-size", "6MiB"], start=False) as cluster:
    run = lambda *words, check=True: subprocess.run(words, cwd=cluster.folder, check=check)
    run("mkdir", "first", "second", "third")
    run("truncate", "-s", "256M", "image")
    run("mkfs.ext4", "-q", "image")
    run("mount", "-o", "loop", "image", "first")
    try:
        cluster.env["KAHN_STORE"] = str(cluster.folder / "first/store")
        cluster.start(0, 1, 2)
        cluster.await_workers(3)
        fill(cluster)
        run("umount", "first")
        run("cp", "image", "snapshot")
        run("mount", "-o", "loop", "image", "first")
        run("mount", "-o", "loop", "snapshot", "second")
        is_taken = takes_disk(cluster, cluster.folder / "second/store")
        run("mount", "--bind", "first", "third")
        assert is_taken or takes_disk(cluster, cluster.folder / "third/store"), "the original is refused"
    finally:
        cluster.kill(*cluster.workers)
        run("umount", "-q", "third", "second", "first", check=False)
verdict(
    is_taken and "the snapshot has taken the original's disk", "the snapshot left the disk to the original"
)
