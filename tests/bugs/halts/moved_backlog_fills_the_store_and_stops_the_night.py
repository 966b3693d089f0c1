"""A job is cancelled with a backlog that takes a third of each disk. A night runs beside it. The store has twice the room
that the night needs, but not for that backlog. Nothing fails.

Right: the cancelled job's later samples give way, and the night finishes. Control: the store is large.
"""

from halts._backlogs import *

BACKLOG, SECONDS, STATIONS = 16, 40, range(4)

with Cluster(3, "24MiB") as cluster:
    (volume := cluster.dir / "volume").mkdir()
    cluster.execute("mount", "-t", "tmpfs", "-o", f"size={200 if IS_CONTROL else 7}m", "store", volume)
    try:
        cluster.store = volume / "store"
        cluster.flags = [flags + ["--allow-programs"] for flags in cluster.flags]
        cluster.start_all()
        routes = cluster.map({station: [0, 1, 2] for station in STATIONS})
        start = int(time.time()) + 4
        cluster.send(routes, start)
        cluster.kahn("submit", hanging_job(cluster, "old", STATIONS, start)[0])
        antenna = {"station": 0, "sample_rate": RATE, "start": start, "samples": SECONDS * RATE}
        processes = {
            "antenna_0": {"kind": "live", "size": FRAME, "antenna": antenna},
            "sum": {"kind": "zip"},
            "out": {"kind": "sink"},
        }
        channels = [{"from": "antenna_0", "to": "sum"}, {"from": "sum", "to": "out"}]
        night = {"name": "night", "lockstep": True, "processes": processes, "channels": channels}
        cluster.kahn("submit", cluster.network_file(night))
        sleep_until(start + BACKLOG)
        cluster.kahn("cancel", "old")
        sleep_until(start + SECONDS)
        has_finished = cluster.finishes("night", 20)
        saved = cluster.saved("night") / 8 / FPS
        print(f"{len(moved(cluster))} blocks have moved, and {shutil.disk_usage(volume).free} bytes are free")
    finally:
        cluster.execute("umount", "--lazy", volume)
    verdict(not has_finished and f"the night stands at {saved} s of {SECONDS}", "the night has finished")
