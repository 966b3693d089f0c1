"""Four antennas on twelve workers, mapped by `kahn map`. One antenna is dead from the start, and its listeners hear no other.
Right: it becomes gaps, since the other antennas go on, and the night finishes."""

import time

from _live import *

with Cluster(12) as c:
    routes = c.map(dict.fromkeys(range(4)))
    is_apart = lambda station: (
        not any(set(routes[station]) & set(routes[other]) for other in routes if other != station)
    )
    if not is_apart(3):
        routes = c.map({0: [0, 1, 2], 1: [0, 3, 4], 2: [0, 5, 6], 3: [7, 8, 9]})
        print("the listeners had to be named")
    start = int(time.time()) + 3
    # Antenna 1 is dead too, but its owner hears others.
    c.antennas({station: routes[station] for station in (0, 2)})
    c.submit("control", [0, 1, 2], start, 5)
    c.submit("night", [0, 1, 2, 3], start, 5)
    assert c.reaches("control", "finished", 40), "the control failed"
    c.reaches("night", "finished", 45)
    status = c.status("night")
    told = [event["cause"] for event in c.events("night") if "antenna_3" in json.dumps(event)]
    text = (
        f"{time.time() - start:.0f} s after its start, a night of 5 s is {status['state']} with verdict {status['verdict']}; "
        f"antenna 3 has {status['live_sources']['antenna_3']['durable']} bytes, and the events that name it say {told}"
    )
verdict(status["state"] != "finished" and text, "the dead antenna became gaps")
