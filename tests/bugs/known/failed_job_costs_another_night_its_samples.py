"""A job on two antennas fails, because its command does. Nobody attends to it. A night of two other antennas runs on the
same workers, and is well. The disks are small, to be quick, and the store has room. With --cancelled the first job is cancelled instead.

Right: the night has every frame. Control: the first job does not fail.
"""

import functools
import operator

from antennas._nights import *

SECONDS, FAILS = 50, not IS_CONTROL and "--cancelled" not in sys.argv

with Cluster(3, "20MiB") as cluster:
    cluster.flags = [flags + ["--allow-programs"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start = int(time.time()) + 4
    antennas = cluster.send(routes, start)

    processes, channels = {}, []
    for station in 0, 1:
        antenna = {"station": station, "sample_rate": RATE, "start": start}
        processes[f"antenna_{station}"] = {"kind": "live", "size": RATE, "antenna": antenna}
        processes[f"sum_{station}"] = {"kind": "command", "command": ["false" if FAILS else "cksum"]}
        processes[f"out_{station}"] = {"kind": "sink"}
        channels += [
            {"from": f"antenna_{station}", "to": f"sum_{station}"},
            {"from": f"sum_{station}", "to": f"out_{station}"},
        ]
    cluster.kahn(
        "submit",
        cluster.network_file(
            {"name": "first", "lockstep": True, "processes": processes, "channels": channels}
        ),
    )
    cluster.submit("night", [2, 3], start, SECONDS)
    sleep_until(start + 2)
    if "--cancelled" in sys.argv:
        cluster.kahn("cancel", "first")

    sleep_until(start + SECONDS)
    has_finished = cluster.finishes("night", 30)
    require(antennas.worst_delay < 0.15, "the sender was late")
    print(
        "the first job is",
        cluster.status("first")["state"],
        "and the night",
        cluster.status("night")["state"],
    )
    lost = functools.reduce(operator.iadd, cluster.judge("night", 2, start), [])
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        (lost or not has_finished) and f"a night of other antennas is zeros at {spans(lost)}, of {SECONDS} s",
        "the night has every frame",
    )
