"""An earlier release keeps a night's samples on the workers' disks. This build runs `init` on the store, which is then copied
to rehearse the upgrade, with the workers' usual command lines. Once the night is removed there, they would overwrite its samples.
Right: the copy's worker refuses its disk, until `--take-over`. The original's takes it, even after a rename."""

import os
import shutil
import subprocess

import _live
from _disks import fill, takes_disk
from _live import KAHN, Cluster, verdict

_live.KAHN = os.environ["OLD"]
with Cluster(3, ["--disk-size", "6MiB"]) as cluster:
    fill(cluster)
    _live.KAHN = KAHN
    cluster.kahn("init")
    original, copy, renamed, spare = (cluster.folder / it for it in ("store", "copy", "renamed", "spare"))
    subprocess.run(["cp", "-a", original, copy], check=True)
    subprocess.run(["cp", "-a", cluster.disks[0], spare], check=True)
    if takes_disk(cluster, copy):
        verdict("the copy has taken the original's disk", None)
    original.rename(renamed)
    assert takes_disk(cluster, renamed), "the original is refused its disk"

    shutil.rmtree(cluster.disks[0])
    spare.rename(cluster.disks[0])
    cluster.kahn("init", "--store", copy, "--restored", "--take-over")
    assert takes_disk(cluster, copy), "a restored store is refused its disk"
verdict(None, "the copy left the disk to the original")
