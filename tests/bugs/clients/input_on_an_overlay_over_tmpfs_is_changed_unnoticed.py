"""A job is submitted with a file on an overlay over tmpfs, which is then changed through a mapping before any worker is up.
Right: the job fails, or saves the old records. In the control the file is on the tmpfs itself."""

import subprocess

import numpy as np
from _clients import Site, conclude

MOUNT = """
mkdir memory overlay && mount -t tmpfs none memory && mkdir memory/lower memory/upper memory/work
mount -t overlay none -o lowerdir=memory/lower,upperdir=memory/upper,workdir=memory/work overlay
"""


def saves_changed_records(folder):
    with Site() as site:
        subprocess.run(["sh", "-ec", MOUNT], cwd=site.dir, check=True)
        # Only a part that the file's identity does not sample is changed.
        records = np.memmap(path := site.dir / folder / "input.bin", "u1", "w+", shape=(128, 64 << 10))
        records[:] = 1
        processes = {
            "file": {"kind": "read_records", "path": str(path), "size": "64KiB"},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes))
        records[1, 10_000] = 2
        site.workers(1)
        site.kahn("wait", "job")
        subprocess.run(["umount", "--lazy", "overlay", "memory"], cwd=site.dir, check=True)
        return 2 in site.must("cat", "job", "out")


assert not saves_changed_records("memory"), "the control failed"
conclude(saves_changed_records("overlay") and "a changed byte was saved", "no changed byte was used")
