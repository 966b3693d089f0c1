"""A job hangs, and is cancelled with a backlog. That moves to the store for a night. The job is resumed before any of its later
samples have given way, and runs a little faster than the sky.

Right: the night, which is always on time, has every frame. Control: the job is resumed once some have given way.
"""

from halts._backlogs import *

BACKLOG, RESUMED_AT, SECONDS = 20, 29, 38

with Cluster(3, "14MiB") as cluster:
    cluster.flags = [flags + ["--allow-programs"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)}, "--lateness", 2)
    start = int(time.time()) + 4
    cluster.send(routes, start)
    old, repaired = hanging_job(cluster, "old", [0], start, work="sleep 0.9; cat")
    cluster.kahn("submit", old)
    sleep_until(start + BACKLOG)
    cluster.kahn("cancel", "old")
    later = start + BACKLOG + 2
    cluster.submit("night", [1], later, SECONDS)

    sleep_until(start + RESUMED_AT)
    if IS_CONTROL:
        require(comes_true(lambda: cluster.causes("old"), 20), "nothing gave way")
    print(len(moved(cluster)), "blocks have moved", cluster.causes("old"))
    repaired.touch()
    cluster.kahn("submit", old)
    sleep_until(later + SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    zeros = [it for it in cluster.judge("night", 1, later)[0] if later + it / FPS > start + RESUMED_AT]
    print(cluster.saved("old", "out_0") / FRAME / FPS, "s of the resumed job are saved")
    verdict(zeros and f"the night is zeros at {spans(zeros)}", "the night has every frame")
