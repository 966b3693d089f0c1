"""A job is cancelled, and a night reads the same antennas. One of the three workers has a larger disk. Nothing fails.

Right: the cancelled job's later samples give way, and the night finishes. Control: that job is removed.
With --equal it stays, and all three disks are small.
"""

from antennas._nights import *

SECONDS, STATIONS = 32, range(4)

with Cluster(3, "10MiB") as cluster:
    if "--equal" not in sys.argv:
        cluster.flags[0] = ["--disk-size", "256MiB"]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
    start = int(time.time()) + 3
    cluster.send(routes, start)
    cluster.submit("old", STATIONS, start)
    cluster.submit("night", STATIONS, start, SECONDS)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")
    if IS_CONTROL:
        cluster.kahn("rm", "old")

    sleep_until(start + SECONDS)
    has_finished = cluster.finishes("night", 20)
    status = cluster.status("night")
    print(status["state"], status["cause"], status.get("disks"))
    saved = status["sinks"]["out_0"]["saved_bytes"] / FRAME / FPS
    verdict(
        not has_finished and f"the night stands at {saved} s of {SECONDS}, behind a cancelled job's samples",
        "the night has finished",
    )
