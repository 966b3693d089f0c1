"""A paced stream is paired with itself as it was 60 s before: a `fork` feeds both inputs of a `zip`, and one channel begins with 60 s
of `initial` tokens. Every output is saved as soon as its token is due.

Right: the job is not `falling behind`. With --control a stage that adds 0 stands on the other path, which changes no output."""

import sys
import time

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

RATE, DELAY = 10, 60

processes = {
    "clock": {"kind": "count", "rate": RATE},
    "copy": {"kind": "fork"},
    "pair": {"kind": "zip"},
    "out": {"kind": "sink"},
}
channels = ["clock>copy", ("copy.1>pair.1", {"initial": RATE * DELAY * [0]}), "pair>out"]
if "--control" in sys.argv:
    processes["same"] = {"kind": "add", "amount": 0}
    channels += ["copy.0>same", "same>pair.0"]
else:
    channels += ["copy.0>pair.0"]

with Site() as site:
    site.launch_worker()
    site.await_workers(1)
    began = time.time()
    site.call("submit", site.network_file(network("night", processes, channels)))
    until(lambda: site.saved("night") >= 8 * RATE * 20, 50, "the job runs for a while", 1)
    verdicts = []
    for _ in range(4):
        status = site.status("night")
        late = time.time() - began - status["sinks"]["out"]["saved_bytes"] / 8 / RATE
        print(f"at most {late:.1f} s late:", status["verdict"])
        verdicts.append(status["verdict"]["health"])
        time.sleep(1)
    verdict(
        late < 8
        and {"falling_behind", "catching_up"} & set(verdicts)
        and f"it is at most {late:.1f} s late, and called {verdicts}",
        f"it is called {verdicts}",
    )
