"""A worker with `--disk-size 4MiB` starts on a file system (a tmpfs; it needs root) with under 256 MiB free.
Right: it stays within its size, or refuses the disk. It must not fill the file system with samples that no job keeps."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *

MIB = 1 << 20


def trial(free_mib):
    with Cluster(4, start=False) as c:
        (mount := c.folder / "fs").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={free_mib}m", "none", mount], check=True)
        try:
            c.disks[0], c.flags[0] = mount / "disk", ["--disk-size", "4MiB"]
            c.start(0, 1, 2, 3)
            time.sleep(3)
            if c.workers[0].poll() is not None:
                return print("the worker refused the disk")
            c.await_workers(4)
            c.antennas(c.map({key: [0, 1, 2] for key in range(6)}))
            time.sleep(45)
            usage = shutil.disk_usage(mount)
        finally:
            c.kill(*list(c.workers))
            subprocess.run(["umount", mount], check=True)
        text = f"with no job at all, a disk of 4 MiB took {usage.used / MIB:.1f} MiB and left {usage.free / MIB:.1f} MiB free"
        print(f"{free_mib} MiB free at the start: {text}")
        return text if usage.used > 6 * MIB else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [300, 20])
assert not control, f"the control failed: {control}"
verdict(wrong, "the disk kept to its size")
