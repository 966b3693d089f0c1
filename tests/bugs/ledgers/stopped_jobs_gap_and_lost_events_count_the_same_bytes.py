"""A job is cancelled, and a night reads the same antenna, on small disks. A tenth of each second's packets reach no listener.
The cancelled job's later samples give way to the night's.

Right: no byte is in both a `gap` and a `lost` event of that job. With --control every packet arrives."""

from antennas._nights import *


def frames_in(cluster, kind):
    events = [it for it in cluster.events("old") if it["event"] == kind]
    ranges = [span for it in events for span in it["ranges"].get("antenna_0", [])]
    length = FRAME * cluster.rate // RATE
    return {frame for low, high in ranges for frame in range(low // length, high // length)}


with Cluster(3, "10MiB", rate=4 * RATE) as cluster:
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2]}, "--lateness", 2), int(time.time()) + 3
    cluster.send(
        routes,
        start,
        lambda _, second, to: None if not IS_CONTROL and second > 0 and second % 1 >= 0.9 else 0,
    )
    cluster.submit("old", [0], start)
    cluster.submit("night", [0], start)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 90), "nothing was saved")
    cluster.kahn("cancel", "old")

    require(comes_true(lambda: len(frames_in(cluster, "lost")) > 3 * FPS, 120, 1), "nothing gave way")
    twice = comes_true(lambda: frames_in(cluster, "gap") & frames_in(cluster, "lost"), 15, 1)
    verdict(twice and f"both sorts of event count {spans(sorted(twice))}", "no byte is counted twice")
