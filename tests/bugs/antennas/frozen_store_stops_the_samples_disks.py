"""A directory store's file system is frozen for 17 s, as for a snapshot, and one holder dies meanwhile. The workers' disks
are on another file system.

The other two listeners must keep what they hear, so every frame must be saved. Control: no holder dies.
The store is an ext4 on a loop file, so the script needs root.
"""

import functools
import operator

from _nights import *

SECONDS = 24

with Cluster(4, rate=8 * RATE) as cluster:
    volume, image = cluster.dir / "volume", cluster.dir / "image"
    volume.mkdir()
    shell(f"truncate -s 900M {image}", f"mkfs.ext4 -q -F {image}", f"mount -o loop {image} {volume}")
    try:
        require(volume.is_mount(), "the store has no file system of its own")
        cluster.store = str(volume / "store")
        cluster.flags = [flags + ["--memory", "256MiB"] for flags in cluster.flags]
        cluster.start_all()
        routes = cluster.map({station: [0, 1, 2] for station in range(6)})
        start = int(time.time()) + 5
        antennas = cluster.send(routes, start)
        cluster.submit("night", [0], start, SECONDS)

        sleep_until(start + 3)
        shell(f"fsfreeze --freeze {volume}")
        time.sleep(1)
        if not IS_CONTROL:
            cluster.signal(signal.SIGKILL, 2)
        time.sleep(16)
        shell(f"fsfreeze --unfreeze {volume}")

        require(cluster.finishes("night", 60), "the night did not finish")
        require(antennas.worst_delay < 0.15, "the sender was late")
        lost = functools.reduce(operator.iadd, cluster.judge("night", 0, start), [])
        print(*cluster.causes("night")[:3], sep="\n")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume], stderr=subprocess.DEVNULL)
        end(*cluster.children)
        subprocess.run(["umount", "--lazy", volume])
    verdict(
        lost and f"frames that two sound listeners heard are zeros: {spans(lost)}", "every frame is saved"
    )
