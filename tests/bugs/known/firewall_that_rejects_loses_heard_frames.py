"""For 3 s a firewall resets TCP connections between one listener and the other workers.
The listener runs on, reaches etcd, and hears the antennas. The other listeners miss 0.2 s of packets meanwhile.

Right: every frame is saved. Control: the firewall drops packets instead.
"""

from _cuts import *

with CutCluster() as cluster:
    cluster.begin(
        lambda station, second, to, first=cluster.ports[0]: None if to != first and 4 <= second < 4.2 else 0
    )
    sleep_until(cluster.origin + 3)
    cluster.cut("drop" if IS_CONTROL else "reject with tcp reset", spares_etcd=True)
    sleep_until(cluster.origin + 6)
    cluster.repair()
    lost = cluster.lost()
    verdict(lost and f"{len(lost)} frames that a living listener heard are zeros", "every frame is saved")
