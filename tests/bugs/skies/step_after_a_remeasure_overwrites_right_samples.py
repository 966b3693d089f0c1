"""All clocks are right, and every frame is released. At 5 s the operator runs `kahn map --remeasure 0`. At 7 s that antenna's clock
steps back by 4 s, so it is doubted. At 11 s a job is submitted for the first 6 s.

Right: that job reads the same samples as the one that ran meanwhile. With --control nobody remeasures. With --stray the clock
stays right, and one frame at 7 s has a timestamp that is 4 s early."""

from antennas._nights import *

UNTIL = 7.005 if "--stray" in sys.argv else 99

with Cluster(3) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(5)})
    origin = int(time.time()) + 5
    cluster.send(routes, origin, error=lambda station, second: -4 * (station == 0 and 7 <= second < UNTIL))
    cluster.submit("night", [0], origin, 6)
    sleep_until(origin + 5)
    if not IS_CONTROL:
        cluster.kahn("map", "--remeasure", 0)
    sleep_until(origin + 11)
    cluster.submit("again", [0], origin, 6)
    require(cluster.finishes("night", 30) and cluster.finishes("again", 30), "the jobs did not finish")
    require(not cluster.judge("night", 0, origin)[1], "the first job has wrong frames")
    _, wrong = cluster.judge("again", 0, origin)
    verdict(
        wrong
        and f"the second job has samples of 4 s later at {spans(wrong)}, where right ones were released",
        "both jobs have the right samples",
    )
