"""An antenna sends to three of five workers. The disks of two of those fail, and other workers become holders in their place. Later the third
listener misses half a second, which the two hear.

Right: every frame is saved. With --control, no disk fails. The disks are on an ext4 on a loop file, so the script needs root."""

import fcntl
import os
import struct
import time

from _harness.antennas import spans
from _harness.verdicts import verdict
from _harness.waits import sleep_until
from antennas._nights import IS_CONTROL, Cluster, require, shell

EXT4_SHUTDOWN = 0x8004587D

with Cluster(5) as cluster:
    volume, image = cluster.dir / "volume", cluster.dir / "image"
    volume.mkdir()
    shell(f"truncate -s 2G {image}", f"mkfs.ext4 -q -F -J size=4 {image}", f"mount -o loop {image} {volume}")
    try:
        cluster.disks[1:3] = volume / "one", volume / "two"
        cluster.start_all()
        routes, start = cluster.map(dict.fromkeys(range(3), (0, 1, 2))), int(time.time()) + 3
        third = cluster.ports[0]
        cluster.send(routes, start, lambda _, second, to: None if to == third and 8 <= second < 8.5 else 0)
        cluster.submit("night", [0], start, 12)
        sleep_until(start + 3)
        if not IS_CONTROL:
            fcntl.ioctl(os.open(volume, os.O_RDONLY), EXT4_SHUTDOWN, struct.pack("I", 2))
        require(cluster.finishes("night", 40), "the night ends")
        zeros, wrong = cluster.judge("night", 0, start)
        print(*cluster.causes("night"))
        lost = zeros + wrong
        verdict(lost and f"frames that two listeners heard are zeros: {spans(lost)}", "every frame is saved")
    finally:
        shell(f"umount -l {volume}")
