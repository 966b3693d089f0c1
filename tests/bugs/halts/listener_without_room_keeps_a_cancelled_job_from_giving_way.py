"""A job is cancelled, and a night reads the same antennas. Something else has filled one listener's file system.
A spare takes that one's place, and the other two listeners hear every frame.

Right: the cancelled job's later samples give way, and the night has every frame. Control: that file system has room.
With --removed, it is full and the cancelled job is removed.
"""

from antennas._nights import *

SECONDS, STATIONS = 32, range(4)

with Cluster(4, "10MiB") as cluster:
    (volume := cluster.dir / "volume").mkdir()
    cluster.execute("mount", "-t", "tmpfs", "-o", "size=300m", "disk", volume)
    try:
        cluster.disks[2] = volume / "disk"
        cluster.start_all()
        routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
        start = int(time.time()) + 3
        cluster.send(routes, start)
        cluster.submit("old", STATIONS, start)
        cluster.submit("night", STATIONS, start, SECONDS)
        if not IS_CONTROL:
            # A worker leaves 256 MiB free.
            cluster.execute("fallocate", "-l", "64MiB", volume / "filler")
        require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
        cluster.kahn("cancel", "old")
        if "--removed" in sys.argv:
            cluster.kahn("rm", "old")

        sleep_until(start + SECONDS)
        has_finished = cluster.finishes("night", 20)
        zeros, _ = cluster.judge("night", 0, start)
        print(*cluster.causes("night"), sep="\n")
    finally:
        cluster.execute("umount", "--lazy", volume)
    verdict(
        zeros and f"the night is zeros at {spans(zeros)}" or not has_finished and "the night stands still",
        "the night has every frame",
    )
