"""A job that runs at up to twice real time is cancelled, and its later samples give way to a night. Then it is resumed.

Right: the night, which is always on time, has every frame. Control: the job is not resumed.
"""

from antennas._nights import *

RESUMED_AT, SECONDS, STATIONS = 36, 60, range(4)

with Cluster(3, "10MiB") as cluster:
    cluster.flags = [[*flags, "--allow-programs"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS})
    start = int(time.time()) + 3
    cluster.send(routes, start)
    antenna = {"station": 1, "sample_rate": RATE, "start": start}
    processes = {
        "antenna_1": {"kind": "live", "size": 2 * RATE, "antenna": antenna},
        "work": {"kind": "command", "command": ["sh", "-c", "sleep 0.5; cksum"]},
        "out": {"kind": "sink"},
    }
    channels = [{"from": "antenna_1", "to": "work"}, {"from": "work", "to": "out"}]
    old = cluster.network_file(
        {"name": "old", "lockstep": True, "processes": processes, "channels": channels}
    )
    cluster.kahn("submit", old)
    cluster.submit("night", [0], start, SECONDS)
    require(comes_true(lambda: cluster.saved("old"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")

    sleep_until(start + RESUMED_AT)
    if not IS_CONTROL:
        cluster.kahn("submit", old)
    sleep_until(start + SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    zeros, _ = cluster.judge("night", 0, start)
    verdict(zeros and f"the night is zeros at {spans(zeros)}", "the night has every frame")
