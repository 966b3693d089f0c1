"""A job pairs live input with the tokens of a generator that pass a filter, and no more will pass. `stop` lets the generator go on until the live
input is used or passed over, but the join does neither, so the job never stops.

Right: with `--drop-input` it stops within 40 s. Control: enough tokens pass."""

import subprocess
import sys

from _changes import Cluster, conclude, network

FED = 10


def stops(passing):
    processes = {
        "src": {"kind": "live"},
        "ticks": {"kind": "count", "rate": 100},
        "rare": {"kind": "filter", "modulus": 1 << 60, "high": passing},
        "pair": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    with Cluster(1) as cluster:
        cluster.submit(network("job", processes, ["src>pair.1", "ticks>rare", "rare>pair.0", "pair>out"]))
        cluster.run("feed", "job", "src", "--keep-open", input=bytes(8 * FED))
        cluster.until(lambda: cluster.saved("job", "out") == 8 * passing)
        try:
            cluster.run("stop", "job", "--drop-input", check=False, timeout=40)
        except subprocess.TimeoutExpired:
            pass
        state = cluster.status("job")["state"]
    print(f"{passing} tokens pass: the job is {state}")
    return state == "finished"


if not stops(FED):
    print("the control failed")
    sys.exit(2)
conclude([] if stops(3) else ["the job still runs 40 s after `stop`"], "the job stopped")
