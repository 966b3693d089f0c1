#!/usr/bin/env python3
"""An 8 MB network file, nearly all one list of weights. The worker may run or refuse it, but not pass its cap."""

import json
from pathlib import Path

from _core import Cluster, Net, verdict

net = Net("weights")
net.chain(net.p("random0", "random", tokens=10, weights=[1] * 4_000_000), net.p("out", "sink"))

with Cluster() as cluster:
    worker, file = cluster.worker("256MiB"), Path(cluster.dir, "weights.json")
    file.write_text(json.dumps(net.d, separators=(",", ":")))
    refused = cluster.kahn("submit", file, "--workers", 1, timeout=30).returncode
    code = refused or cluster.call("wait", "weights", check=False, may_time_out=True).returncode
    (peak,) = cluster.peaks()
    assert worker.poll() is None, "the worker has ended"
verdict(
    code in (0, 2, 4) and peak <= 256 << 20, f"the worker reached {peak >> 20} of 256 MiB; exit code {code}"
)
