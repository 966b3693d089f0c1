"""One listener of seven antennas, in a cluster of 15 workers, is paused for 85 s. It alone gets 0.2 s of their packets.
The disks have room for an hour.

The night must wait for it, and save every frame. Control: the pause lasts 20 s.
"""

import functools
import operator

from _nights import *

SECONDS, PAUSE = 8, 20 if IS_CONTROL else 85

with Cluster(15, "2GiB") as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1 + 2 * station, 2 + 2 * station] for station in range(7)})
    start, paused = int(time.time()) + 5, cluster.ports[0]
    antennas = cluster.send(
        routes, start, lambda station, second, to: None if to != paused and 4 <= second < 4.2 else 0
    )
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + 3)
    cluster.signal(signal.SIGSTOP, 0)
    for second in range(5, PAUSE + 1, 5):
        sleep_until(start + 3 + second)
        line = subprocess.run(
            ["ss", "-ltnH", f"sport = :{paused}"], capture_output=True, text=True
        ).stdout.split()
        state = cluster.status("night")["state"]
        print(
            f"after {second} s, {line[1]} of {line[2]} connections wait at its port, and the night is {state}",
            flush=True,
        )
        if state == "finished":
            break
    cluster.signal(signal.SIGCONT, 0)

    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost and f"{len(lost)} frames that the paused listener had are zeros, though nobody gave it up",
        "every frame is saved",
    )
