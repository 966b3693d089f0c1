"""A job hangs in a command, and is cancelled once its backlog takes most of each disk. A night then runs on the same workers.
The store has room. Afterwards the command is repaired, and the first job is resumed.

Right: both jobs have every frame, and the store keeps no backlog. Control: the disks are large.
"""

from antennas._nights import *

BACKLOG, SECONDS = 30, 30

with Cluster(3, "512MiB" if IS_CONTROL else "20MiB") as cluster:
    cluster.flags = [flags + ["--allow-programs"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start, repaired = int(time.time()) + 4, cluster.dir / "repaired"
    antennas = cluster.send(routes, start)

    processes, channels = {}, []
    for station in 0, 1:
        antenna = {"station": station, "sample_rate": RATE, "start": start, "samples": BACKLOG * RATE}
        command = ["sh", "-c", f"until [ -e {repaired} ]; do sleep 0.2; done; cat"]
        processes[f"antenna_{station}"] = {"kind": "live", "size": 2 * RATE, "antenna": antenna}
        processes[f"copy_{station}"] = {"kind": "command", "command": command, "size": 2 * RATE}
        processes[f"out_{station}"] = {"kind": "sink"}
        channels += [
            {"from": f"antenna_{station}", "to": f"copy_{station}"},
            {"from": f"copy_{station}", "to": f"out_{station}"},
        ]
    first = {"name": "first", "lockstep": True, "processes": processes, "channels": channels}
    cluster.kahn("submit", cluster.network_file(first))
    sleep_until(start + BACKLOG)
    cluster.kahn("cancel", "first")

    later = start + BACKLOG + 8
    cluster.submit("night", [2, 3], later, SECONDS)
    sleep_until(later + SECONDS)
    has_finished = cluster.finishes("night", 60)
    require(antennas.worst_delay < 0.15, "the sender was late")
    moved = lambda: len(list(cluster.dir.glob("**/backlog/*")))
    print(moved(), "blocks are in the store", *cluster.causes("night")[:2], sep="\n")

    repaired.touch()
    cluster.kahn("submit", cluster.network_file(first))
    has_finished &= cluster.finishes("first", 60)
    print(*cluster.causes("first"), sep="\n")
    jobs = [("night", 2, later), ("night", 3, later), ("first", 0, start), ("first", 1, start)]
    lost = {
        job[:2]: spans(zeros + wrong)
        for job in jobs
        for zeros, wrong in [cluster.judge(*job)]
        if zeros + wrong
    }
    verdict(
        (lost or not has_finished)
        and f"the jobs lack {lost}, and {'have' if has_finished else 'have not'} finished"
        or not comes_true(lambda: not moved(), 60, 0.5)
        and "the store keeps the backlog of a finished job",
        "both jobs have every frame",
    )
