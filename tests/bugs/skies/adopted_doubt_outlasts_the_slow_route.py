"""An antenna's clock is right throughout. At 3 s its route to one listener drops 0.1 s and comes back 60 ms slower, just as the other
two listeners get new disks. Their routes never change. At 9 s that route is as quick as before.

Right: every frame from 12 s on is saved. With --control the other two keep their disks."""

from antennas._nights import *

with Cluster(5) as cluster:
    cluster.start_all()
    routes, origin = cluster.map({station: [0, 1, 2] for station in range(5)}), int(time.time()) + 4
    first = cluster.ports[0]

    def delay(station, second, to):
        if station or to != first or not 3 <= second < 9:
            return 0
        return None if second < 3.1 else 0.06

    cluster.send(routes, origin, delay)
    cluster.submit("night", [0], origin, 20)
    sleep_until(origin + 2.5)
    cluster.kill(1, 2)
    if not IS_CONTROL:
        cluster.wipe(1, 2)
    sleep_until(origin + 3.2)
    cluster.start(1, 2)
    require(cluster.finishes("night", 40), "the night did not finish")
    zeros, _ = cluster.judge("night", 0, origin)
    lost = [it for it in zeros if it >= 12 * FPS]
    verdict(
        lost and f"all three listeners heard {spans(lost)} on time, and it is zeros", "the doubt has ended"
    )
