"""A `zip` pairs each live token with one that a Python stage sums from 14 s of a paced generator.
One live token is acknowledged, and then the job is stopped.

docs/commands.md: "a generator that is joined to live input goes on until that input is used". Right: the job ends by itself, with
that token in its output."""

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

FED = 1
SUM = """
import kahn
import numpy as np


class Sum(kahn.Stage):
    ticks = kahn.In(np.uint64, 1)
    sums = kahn.Out(np.uint64, 1)

    def fire(self, state, ticks):
        if ticks[0] % 1400 == 1399:
            self.sums.write(ticks)
"""
processes = {
    "input": {"kind": "live"},
    "clock": {"kind": "count", "rate": 100},
    "sum": {"kind": "python", "file": "sum.py"},
    "pair": {"kind": "zip"},
    "out": {"kind": "sink"},
}
channels = ["input>pair.1", "clock>sum", "sum>pair.0", "pair>out"]

with Site() as site:
    (site.dir / "sum.py").write_text(SUM)
    site.launch_worker("--allow-programs", memory="1GiB")
    site.call("submit", site.network_file(network("night", processes, channels)))
    site.call("feed", "night", "input", "--keep-open", input=bytes(8 * FED))
    print(site.call("stop", "night", check=False, timeout=90).said)
    site.call("wait", "night", timeout=90)
    used = site.saved("night") // 8
    verdict(used < FED and f"{used} of {FED} acknowledged tokens are in the output", "all the input is used")
