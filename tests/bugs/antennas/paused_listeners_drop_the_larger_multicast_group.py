"""Four antennas send to one multicast group, and a fifth to another. Their listeners are paused for 3 s.

Every packet reaches the listeners' sockets on time, so every frame must be saved.
Control: all five send to one group. The script needs a network namespace of its own.
"""

import functools
import operator

from _nights import *

SECONDS, PAUSE = 12, 3
FIRST, SECOND_GROUP = ("239.78.0.1", 12999), ("239.78.0.2", 12999)

shell("ip link set lo multicast on", "ip route add 224.0.0.0/4 dev lo src 127.0.0.1")
groups = {station: FIRST for station in range(4)} | {4: FIRST if IS_CONTROL else SECOND_GROUP}
with Cluster(3) as cluster:
    cluster.start_all()
    cluster.map({station: [0, 1, 2] for station in groups}, groups=groups)
    start = int(time.time()) + 5
    antennas = cluster.send({station: [group] for station, group in groups.items()}, start)
    cluster.submit("night", groups, start, SECONDS)

    sleep_until(start + 4)
    cluster.signal(signal.SIGSTOP, 0, 1, 2)
    time.sleep(PAUSE)
    cluster.signal(signal.SIGCONT, 0, 1, 2)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = sum(
        len(functools.reduce(operator.iadd, cluster.judge("night", station, start), [])) for station in groups
    )
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost and f"{lost} frames that reached all three listeners on time are zeros", "every frame is saved"
    )
