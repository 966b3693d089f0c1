"""An ext4 on a loop file, which needs root."""

import contextlib
import fcntl
import os
import struct

from antennas._nights import shell

EXT4_SHUTDOWN = 0x8004587D


@contextlib.contextmanager
def failing_volume(site):
    """Gives its folder, and a function after which it answers with I/O errors."""
    volume, image = site.dir / "volume", site.dir / "image"
    volume.mkdir()
    shell(f"truncate -s 2G {image}", f"mkfs.ext4 -q -F -J size=4 {image}", f"mount -o loop {image} {volume}")
    try:
        yield volume, lambda: fcntl.ioctl(os.open(volume, os.O_RDONLY), EXT4_SHUTDOWN, struct.pack("I", 2))
    finally:
        shell(f"umount -l {volume}")
