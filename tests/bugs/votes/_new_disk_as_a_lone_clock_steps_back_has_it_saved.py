"""A lone antenna has three listeners. One restarts with an empty disk, and 0.15 s later the clock steps back by 0.2 s.

docs/promises.md: "An antenna whose clock steps by over 30 ms gives a gap until it is right again". Right: no frame is saved at a
wrong time. With --control it restarts with its own disk. The listener must begin to hear about as the clock steps."""

from antennas._nights import *

with Cluster(4) as cluster:
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2]}), int(time.time()) + 4
    cluster.send(routes, start, error=lambda station, second: -0.2 * (second >= 2))
    cluster.submit("night", routes, start, 9)
    sleep_until(start + 1.85)
    cluster.kill(2)
    if not IS_CONTROL:
        cluster.wipe(2)
    cluster.start(2)
    require(cluster.finishes("night", 40), "the night did not finish")
    _, wrong = cluster.judge("night", 0, start)
    verdict(
        wrong and f"frames are saved at a wrong time: {spans(wrong)}", "no frame is saved at a wrong time"
    )
