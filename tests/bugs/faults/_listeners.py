"""The cluster of `live/_live.py`, with disks that can hang or fail. Those need root."""

import fcntl
import itertools
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import *

IS_CONTROL = "--control" in sys.argv
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def require(holds, what):
    """Ends a run that shows nothing either way."""
    if not holds:
        print(f"the set-up failed: {what}")
        sys.exit(2)


def longest_standstill(cluster, job, seconds, enough):
    """The longest that any sink saves nothing, in a watch that ends early once that is `enough`."""
    deadline, moved, longest = time.monotonic() + seconds, {}, 0
    while (now := time.monotonic()) < deadline and longest < enough:
        for name, sink in cluster.status(job)["sinks"].items():
            longest = max(longest, now - moved.setdefault((name, sink["saved_bytes"]), time.monotonic()))
        time.sleep(0.5)
    return longest


def stall_causes(cluster, job, count=3):
    """The last few."""
    return list(dict.fromkeys(event["cause"] for event in cluster.events(job, "stall")))[-count:]


class Volume:
    """An ext4 on a loop file, as the disk of a worker that has yet to start."""

    def __init__(self, cluster, worker):
        self.cluster, self.path = cluster, cluster.dir / f"volume{worker}"
        cluster.disks[worker] = self.path / "disk"

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        image, run = self.path.with_suffix(".image"), self.cluster.execute
        self.path.mkdir()
        run("truncate", "-s", "1G", image)
        run("mkfs.ext4", "-q", "-J", "size=4", image)
        run("mount", "-o", "loop,noinit_itable", image, self.path)
        return self

    def __exit__(self, *_):
        self.thaw()
        end(*self.cluster.workers.values())
        self.cluster.execute("umount", "--lazy", self.path, check=False)

    def freeze(self):
        """Every write hangs."""
        assert self.path.is_mount()
        self.cluster.execute("fsfreeze", "--freeze", self.path)

    def thaw(self):
        self.cluster.execute("fsfreeze", "--unfreeze", self.path, check=False)

    def fail(self):
        """Every read and write gives an I/O error."""
        assert self.path.is_mount()
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(folder)
