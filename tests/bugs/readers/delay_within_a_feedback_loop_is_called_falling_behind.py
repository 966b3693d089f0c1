"""A paced stream enters a feedback loop. Within the loop it is paired with itself as it was 60 s before, by way of a channel with
`initial` tokens. Every output is saved as soon as its token is due.

Right: the job is not `falling behind`. With --control nothing is fed back."""

import sys
import time

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

RATE, DELAY = 10, 60

kinds = {"entry": "zip", "copy": "fork", "direct": "add", "pair": "zip", "exit": "fork", "out": "sink"}
processes = {name: {"kind": kind} for name, kind in kinds.items()} | {
    "clock": {"kind": "count", "rate": RATE}
}
channels = ["clock>entry.0", "entry>copy", "copy.0>direct", "direct>pair.0", "pair>exit", "exit.0>out"]
channels.append(("copy.1>pair.1", {"initial": RATE * DELAY * [0]}))
if "--control" not in sys.argv:
    channels.append(("exit.1>entry.1", {"initial": [0]}))

with Site() as site:
    site.launch_worker()
    site.await_workers(1)
    began = time.time()
    site.call("submit", site.network_file(network("night", processes, channels)))
    until(lambda: site.saved("night") >= 8 * RATE * 20, 50, "the job runs for a while", 1)
    status = site.status("night")
    late = time.time() - began - status["sinks"]["out"]["saved_bytes"] / 8 / RATE
    told = f"it is at most {late:.1f} s late, and its verdict is {status['verdict']}"
    verdict(late < 8 and status["verdict"]["health"] in ("falling_behind", "catching_up") and told, told)
