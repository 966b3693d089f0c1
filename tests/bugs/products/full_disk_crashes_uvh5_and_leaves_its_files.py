"""`kahn-products uvh5` writes to a file system that has 16 KiB left. It needs the right to mount a tmpfs.

Right: it exits 1 with an error, and leaves no partial file. With --control there is room."""

import os
import sys

from _sky import Desk

from _harness.verdicts import verdict

with Desk() as desk:
    desk.kahn("observe", "--antennas", 6, "--seconds", 3, "--integration", 8, "--workers", 1, "--threads", 2)
    (disk := desk.dir / "disk").mkdir()
    desk.execute(
        "mount", "-t", "tmpfs", "-o", "size=" + ("64m" if "--control" in sys.argv else "16k"), "disk", disk
    )
    try:
        done = desk.products("uvh5", "observation", disk / "night.uvh5", check=False)
        left = [name for name in os.listdir(disk) if done.returncode or name != "night.uvh5"]
    finally:
        desk.execute("umount", disk)
said = f"it exits {done.returncode} after {len(done.said.splitlines())} lines on standard error, and leaves {left or 'no stray file'}"
verdict((done.returncode not in (0, 1) or left) and said, said)
