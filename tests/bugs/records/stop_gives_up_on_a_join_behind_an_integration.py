"""A `zip` pairs each live token with one that an earlier `zip` folds from 12 s of a paced generator. Nothing is filtered out, and the
join waits only for the clock. Two live tokens are acknowledged, and then the job is stopped.

docs/commands.md: "a generator that is joined to live input goes on until that input is used". docs/promises.md: a stop "takes back
no saved output and no acknowledged input". Right: both tokens are in the output.
With --control the join folds the same 12 s itself, and waits just as long."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

FED, RATE, SECONDS = 2, 100, 12

processes = {"input": {"kind": "live"}, "clock": {"kind": "count", "rate": RATE}, "out": {"kind": "sink"}}
channels = ["input>pair.0", "pair>out"]
if "--control" in sys.argv:
    processes["pair"] = {"kind": "zip", "counts": [1, RATE * SECONDS]}
    channels += ["clock>pair.1"]
else:
    processes |= {"pair": {"kind": "zip"}, "integrate": {"kind": "zip", "counts": [RATE * SECONDS]}}
    channels += ["clock>integrate", "integrate>pair.1"]

with Site() as site:
    site.launch_worker()
    site.call("submit", site.network_file(network("night", processes, channels)))
    site.call("feed", "night", "input", "--keep-open", input=bytes(8 * FED))
    until(lambda: site.status("night")["state"] == "running", 30, "the job runs")
    site.call("stop", "night", timeout=90)
    used = site.saved("night") // 8
    print(*(event["cause"] for event in site.events("night") if event["event"] == "stall"), sep="\n")
    verdict(
        used < FED and f"`stop` exited 0, and {used} of {FED} acknowledged tokens are in the output",
        "all acknowledged input is used",
    )
