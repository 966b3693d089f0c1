"""A job is submitted, and then again with `lockstep`, which decides what `stop` saves.

The contract refuses a different network under a used name. Right: `submit` exits 2. With --control another parameter differs."""

import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    other = {"capacity": 64} if "--control" in sys.argv else {"lockstep": True}
    done = site.call(
        "submit", site.network_file(network("night", processes, ["sky>out"], **other)), check=False
    )
    verdict(done.returncode != 2 and f"`submit` exits {done.returncode}", "it is refused")
