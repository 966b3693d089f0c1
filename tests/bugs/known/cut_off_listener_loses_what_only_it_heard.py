"""One listener's rack is cut off from the other workers and from etcd for 12 s. It runs on, and goes on hearing the antennas.
The other listeners miss 0.2 s of packets meanwhile. All disks are nearly empty.

docs/live.md: "while a listener is cut off or paused, a job waits at the first frame that the other listeners lack".
Right: every frame is saved. Control: the listener can still reach etcd.
"""

from _cuts import *

with CutCluster() as cluster:
    cluster.begin(
        lambda station, second, to, first=cluster.ports[0]: None if to != first and 4 <= second < 4.2 else 0
    )
    sleep_until(cluster.origin + 3)
    cluster.cut("drop", spares_etcd=IS_CONTROL)
    sleep_until(cluster.origin + 15)
    cluster.repair()
    lost = cluster.lost()
    verdict(
        lost and f"{len(lost)} frames that the listener heard, and came back with, are zeros",
        "every frame is saved",
    )
