"""With no fault at all, a sink stops saving after 10 s, for 20 minutes or more. There is no event, and the job is called healthy.

numbers -> split (fork) -> out, and the fork's other branch is zipped with a clock of 50 tokens a second on another worker. So
`out` should save 50 tokens a second. kahn gives the slow branch's queue slack, and later halves it. The fork then waits until
the clock has drained half a MiB or more.

Right: `out` never stands still for 25 s, or else a `stall` event or the status says why.
With --control the slow branch has a stated capacity, and so no slack.
"""

import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict

with Cluster() as site:
    site.start(2)
    processes = {
        "numbers": {"kind": "count", "group": "a"},
        "split": {"kind": "fork", "group": "a"},
        "out": {"kind": "sink", "group": "a"},
        "clock": {"kind": "count", "rate": 50, "group": "b"},
        "pair": {"kind": "zip", "group": "b"},
        "paired": {"kind": "sink", "group": "b"},
    }
    slow = ("split.1>pair.0", {"capacity": "1MiB"} if "--control" in sys.argv else {})
    channels = ["numbers>split", "split.0>out", slow, "clock>pair.1", "pair>paired"]
    site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 2)
    began = moved = time.time()
    last, wrong = 0, None
    while time.time() < began + 45 and not wrong:
        status = site.status("job")
        if status["sinks"]["out"]["saved_bytes"] > last:
            last, moved = status["sinks"]["out"]["saved_bytes"], time.time()
        is_explained = status.get("stall") or any(it["event"] == "stall" for it in site.events("job"))
        if time.time() > moved + 25 and not is_explained:
            wrong = f"`out` has saved nothing since second {moved - began:.0f}, for 25 s, with no event; the job is {status['verdict']['health']}"
        time.sleep(0.5)
    print(site.call("why", "job", "out").stdout.decode())
    verdict(wrong, "the sink went on saving, or its stall was explained")
