"""`stop --fill-gaps`, the default for an observation, fills a fed or captured source with zeros and logs no `gap` event.

Control: an antenna that workers listen to gets its event in the same way.
"""

import sys
import time

from _live import FRAME, RATE, Cluster, comes_true, verdict

with Cluster(3) as cluster:
    start = int(time.time()) + 600
    cluster.map({0: [0, 1, 2]})
    source = {"kind": "live", "size": 10 * FRAME}
    antenna = source | {"antenna": {"station": 0, "sample_rate": RATE, "start": start}}
    processes = {"whole": source, "short": source, "antenna_0": antenna}
    channels = [{"from": name, "to": f"out_{name}"} for name in processes]
    processes |= {channel["to"]: {"kind": "sink"} for channel in channels}
    cluster.submit_network({"name": "night", "lockstep": True, "processes": processes, "channels": channels})
    cluster.kahn("feed", "night", "whole", "--keep-open", input=b"x" * 100 * FRAME)
    cluster.kahn("feed", "night", "short", "--keep-open", input=b"x" * 30 * FRAME)
    cluster.kahn("stop", "night", "--fill-gaps")
    named = lambda: {name for event in cluster.events("night", "gap") for name in event["sources"]}
    comes_true(lambda: {"short", "antenna_0"} <= named(), 15)
    zeros, named = cluster.kahn("cat", "night", "out_short").stdout.count(0), named()
if "antenna_0" not in named or not zeros:
    print("the control failed")
    sys.exit(2)
verdict(
    "short" not in named and f"{zeros} bytes of `short` are a gap, and no event names it", "it has an event"
)
