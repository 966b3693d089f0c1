"""One of three listeners, with 64 MiB of memory, is paused for 8 s. Meanwhile the other two miss every tenth packet.

Its socket takes every packet, and its disk is well. So every frame must be saved. Control: the workers have 1 GiB.
"""

import functools
import operator

from _nights import *

SECONDS, PAUSE = 14, (3, 11)

with Cluster(4, rate=8 * RATE) as cluster:
    cluster.flags = [flags + ["--memory", "1GiB" if IS_CONTROL else "64MiB"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start, paused = int(time.time()) + 5, cluster.ports[0]

    def delay(station, second, to):
        return None if to != paused and PAUSE[0] <= second < PAUSE[1] and round(second * FPS) % 10 == 0 else 0

    antennas = cluster.send(routes, start, delay)
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + PAUSE[0])
    cluster.signal(signal.SIGSTOP, 0)
    sleep_until(start + PAUSE[1])
    state = subprocess.run(["ss", "-uamnH", f"sport = :{paused}"], capture_output=True, text=True).stdout
    cluster.signal(signal.SIGCONT, 0)

    require(",d0)" in state, f"the socket has dropped packets: {state}")
    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost and f"{len(lost)} frames that the paused listener heard on time are zeros",
        "every frame is saved",
    )
