"""Three listeners of 128 MiB get almost no CPU for 20 s: they run at the lowest priority, on one core with 18 busy loops.
Four antennas send 3.2 MB/s in all, on time. No socket drops a packet, and the disks are well.

Right: every frame is saved. The 64 MB fit in each worker's memory. Control: there are no busy loops.
"""

import functools
import operator
import os
from pathlib import Path

from antennas._nights import *

SECONDS, CORE = 22, str(max(os.sched_getaffinity(0)))

with Cluster(3, rate=8 * RATE) as cluster:
    cluster.start(0, 1, 2, memory="128MiB", within=["taskset", "-c", CORE, "nice", "-n", 19])
    cluster.await_workers(3)
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start = int(time.time()) + 5
    antennas = cluster.send(routes, start)
    cluster.submit("night", routes, start, SECONDS)
    sleep_until(start + 1)
    for _ in range(0 if IS_CONTROL else 18):
        cluster.launch("taskset", "-c", CORE, "timeout", 20, "sh", "-c", "while :; do :; done")

    sleep_until(start + SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    names, counts = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")
    )
    require(counts[names.index("RcvbufErrors")] == "0", "a socket has dropped packets")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    print("gap events count", sum(it.get("gap_bytes", 0) for it in cluster.events("night")), "bytes")
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost and f"{len(lost)} frames that all three listeners got on time are zeros", "every frame is saved"
    )
