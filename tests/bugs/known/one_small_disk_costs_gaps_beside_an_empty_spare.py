"""One of three listeners has a disk that is too small for a job's checkpoints. The other two have ample room, and so has a
fourth worker of the map, which holds nothing.

Three sound disks are up all night. Right: every frame is saved. Control: the worker with the small disk is dead.
"""

import functools
import operator

from antennas._nights import *

SECONDS = 60

with Cluster(4, "16MiB") as cluster:
    cluster.flags[2] = ["--disk-size", "1500KiB"]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start = int(time.time()) + 4
    antennas = cluster.send(routes, start)
    if IS_CONTROL:
        cluster.kill(2)
    cluster.submit("night", routes, start, SECONDS)
    for second in range(10, SECONDS + 1, 10):
        sleep_until(start + second)
        print(
            f"after {second} s, {cluster.saved('night', 'out_0') / FRAME / FPS:.1f} s are saved", flush=True
        )
    has_finished = cluster.finishes("night", 20)
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = functools.reduce(operator.iadd, cluster.judge("night", 0, start), [])
    print(*cluster.causes("night")[:2], cluster.status("night")["cause"], sep="\n")
    verdict(
        lost
        and f"{len(lost) / FPS:.1f} of {SECONDS} s are zeros: {spans(lost)}"
        or not has_finished
        and "the night stands still",
        "every frame is saved",
    )
