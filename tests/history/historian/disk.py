"""A file system in a file, which can lose power, and disks that are slow."""

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .hosts import run

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)


@contextmanager
def slowed(processes: list[int], seconds: float) -> Iterator[None]:
    """Each of their syncs takes that much longer. Unlike a frozen file system, this cannot outlive the check."""
    calls = "fsync,fdatasync,syncfs"
    line = [
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        f"--trace={calls}",
        f"--inject={calls}:delay_exit={seconds}s",
    ]
    tracers = [subprocess.Popen([*line, "-p", str(process)]) for process in processes]
    yield
    assert all(tracer.poll() is None for tracer in tracers), "strace has ended, or what it traced"
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder, self.image = folder, Path(f"{folder}.img")
        folder.mkdir(parents=True)
        self.format()

    def format(self) -> None:
        self.image.unlink(missing_ok=True)
        # MinIO makes a folder and a file for each small object.
        run("sh", "-c", 'mkfs.ext4 -q -i 8192 "$0" 6G >/dev/null', str(self.image))
        self.mount()

    def restore(self) -> None:
        """Goes back to what it held when this was last called, or else to nothing."""
        old, older = self.image.with_suffix(".old"), self.image.with_suffix(".older")
        if old.exists():
            old.rename(older)
        self.image.rename(old)
        if older.exists():
            older.rename(self.image)
            self.mount()
        else:
            self.format()

    def mount(self) -> None:
        # A cut keeps all that has reached the image, so a barrier would only wait for the disk beneath that.
        run("mount", "-o", "loop,dirsync,nobarrier", str(self.image), str(self.folder))

    def cut_power(self) -> None:
        """Unmounts it, and drops all that was not synced."""
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(descriptor)
        # A child that another thread has just forked holds that descriptor until it starts its program.
        patiently = 'for _ in $(seq 50); do umount "$0" && exit; sleep 0.1; done; exit 1'
        run("sh", "-c", patiently, str(self.folder))
