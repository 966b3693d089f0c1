"""Workers that are built without optimization, as by `--profile quick` or a plain `cargo build` of one's own binary, get an antenna map.
Right: they stay up, and save a live night."""

import sys
import time
from pathlib import Path

from _own_kinds import binaries

sys.path.append(str(Path(__file__).parents[1] / "live"))
import _live

MAIN = "fn main() -> std::process::ExitCode { kahn::main(kahn::registry()) }"

(unoptimized,) = binaries(MAIN)
with _live.Cluster(3, etcd=True, start=False) as cluster:
    _live.KAHN = unoptimized
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    cluster.submit("night", [0], int(time.time()) + 2)
    ends = lambda: [code for worker in cluster.workers.values() if (code := worker.poll()) is not None]
    assert _live.comes_true(lambda: ends() or cluster.saved_seconds("night") >= 3, 80), "nothing is saved"
    _live.verdict(ends() and f"workers ended with {ends()}", "the night is saved")
