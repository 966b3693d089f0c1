"""An earlier release keeps a night's samples on the workers' disks. Its store is copied before this build has written to it,
and the copy's worker starts with the usual command line. Right: it asks for `kahn init`, and once that has been told of the copy,
it refuses the original's disk."""

import os
import subprocess

import _live
from _disks import contents, fill, takes_disk
from _live import KAHN, Cluster, verdict

_live.KAHN = os.environ["OLD"]
with Cluster(3, ["--disk-size", "6MiB"]) as cluster:
    fill(cluster)
    _live.KAHN = KAHN
    subprocess.run(["cp", "-a", cluster.folder / "store", cluster.folder / "copy"], check=True)
    copy, before = cluster.folder / "copy", contents(cluster)
    worker = cluster.kahn("worker", "--store", copy, "--disk", cluster.disks[0], check=False)
    assert worker.returncode == 2 and b"kahn init" in worker.stderr and contents(cluster) == before
    cluster.kahn("init", "--store", copy, "--restored")
    is_taken = takes_disk(cluster, copy)
verdict(is_taken and "the copy has taken the original's disk", "the copy left the disk to the original")
