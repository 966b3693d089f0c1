"""Two sources of a job read one antenna, which falls silent, and `stop --fill-gaps` fills them up to the other antenna's position.
Right: the events, and each source's `gap_bytes`, count the zeros that it has saved once."""

import time

from _live import FRAME, RATE, Cluster, comes_true, verdict

with Cluster(3) as cluster:
    routes = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]})
    antennas, start = cluster.antennas(routes), int(time.time()) + 3
    stations, processes = {0: 0, 1: 1, 2: 1}, {}
    for n, station in stations.items():
        antenna = {"station": station, "sample_rate": RATE, "start": start}
        processes[f"antenna_{n}"] = {"kind": "live", "size": 10 * FRAME, "antenna": antenna}
        processes[f"out_{n}"] = {"kind": "sink"}
    # A fed source sets the position of the stop.
    processes |= {"fed": {"kind": "live", "size": 10 * FRAME}, "out_fed": {"kind": "sink"}}
    channels = [{"from": f"antenna_{n}", "to": f"out_{n}"} for n in stations]
    channels += [{"from": "fed", "to": "out_fed"}]
    cluster.submit_network({"name": "night", "lockstep": True, "processes": processes, "channels": channels})
    cluster.kahn("feed", "night", "fed", "--keep-open", input=bytes(12000 * FRAME))
    assert comes_true(lambda: cluster.saved_seconds("night") > 2, 40)
    antennas.stop()
    # Listeners that have heard nothing know no time, and so make no gaps of their own.
    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.kahn("stop", "night", "--fill-gaps", timeout=90)
    zeros = {f"antenna_{n}": len(cluster.judge("night", n, start)[1]) * FRAME for n in stations}
    told = lambda: sum(event["gap_bytes"] for event in cluster.events("night", "gap"))
    comes_true(lambda: told() >= sum(zeros.values()), 40)
    time.sleep(2)
    counted = {name: cluster.status("night")["live_sources"][name]["gap_bytes"] for name in zeros}
    story = f"the zeros are {zeros}; the events count {told()}, and the status {counted}"
    verdict((told() != sum(zeros.values()) or counted != zeros) and story, story)
