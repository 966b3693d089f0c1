"""A live source and a paced generator are in lockstep, and a `zip` pairs them. The feeder is gone, and the generator is ahead.
The job is cancelled, stopped with `--fill-gaps`, and submitted again.

docs/commands.md: sources in lockstep end "where the furthest one is. The rest catch up", and `--fill-gaps` fills "a live source that
nothing feeds with zeros". Right: there is a pair for every token up to the logged position. With --control the job runs as it is stopped."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

FED = 10

processes = {
    "input": {"kind": "live"},
    "clock": {"kind": "count", "rate": 100},
    "split": {"kind": "fork"},
    "pair": {"kind": "zip"},
    "ticks": {"kind": "sink"},
    "out": {"kind": "sink"},
}
channels = ["input>pair.0", "clock>split", "split.0>ticks", "split.1>pair.1", "pair>out"]

with Site() as site:
    site.launch_worker()
    file = site.network_file(network("night", processes, channels, lockstep=True))
    site.call("submit", file)
    site.call("feed", "night", "input", "--keep-open", input=bytes(8 * FED))
    until(lambda: site.saved("night", "ticks") > 80 * FED, 60, "the generator gets ahead")
    if "--control" not in sys.argv:
        site.call("cancel", "night")
    print(site.call("stop", "night", "--fill-gaps", timeout=90, text=True).stdout)
    site.call("submit", file)
    if site.call("wait", "night", timeout=30, check=False, may_time_out=True).returncode:
        site.call("stop", "night", "--fill-gaps", timeout=90)
    position, pairs = site.status("night")["stop"]["positions"]["input"]["tokens"], site.saved("night") // 8
    verdict(
        pairs != position
        and f"the status has `input` end at token {position}, and the job finished with {pairs} pairs",
        "the live source was filled up to its position",
    )
