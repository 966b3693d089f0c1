"""A live observation of an earlier release is killed with all its workers, and the cluster is upgraded. Right: it pauses, its
output is whole, and a new night from the second that it had reached reads the samples that the old workers had kept.
$OLD is the binary of df82f81; an argument names another release's."""

import os
import sys
import time

import _live
from _live import RATE, Cluster, comes_true, verdict

NEW, _live.KAHN = _live.KAHN, sys.argv[1] if sys.argv[1:] else os.environ["OLD"]
ANTENNAS, CHANNELS = 3, 64
BLOCK_SECONDS = CHANNELS * 1024 / RATE


def observe(cluster, name, start, blocks):
    stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
    flags = f"--name {name} --start {stamp} --seconds {blocks * BLOCK_SECONDS} --channels {CHANNELS} --integration 2"
    cluster.kahn("observe", "--array", cluster.folder / "array.toml", *flags.split(), "--submit")


with Cluster(3) as cluster:
    cluster.antennas(cluster.map(dict.fromkeys(range(ANTENNAS))))
    start = int(time.time()) + 3
    observe(cluster, "night", start, 1000)
    assert comes_true(
        lambda: len(cluster.kahn("cat", "night", "weights_0").stdout) >= 12 * ANTENNAS * CHANNELS, 90
    )
    cluster.kill(0, 1, 2)
    before = cluster.kahn("cat", "night", "weights_0").stdout

    _live.KAHN = NEW
    cluster.kahn("init")
    cluster.start(0, 1, 2)
    assert comes_true(lambda: "`gain_solver`" in (cluster.status("night")["cause"] or ""), 60)
    print(cluster.kahn("export", "night", cluster.folder / "kept", "--input").said)
    # Its four blocks end where the old night's weights did, so only the old workers can have heard them.
    observe(cluster, "rest", start + int(8 * BLOCK_SECONDS), 4)
    assert cluster.reaches("rest", "finished", 90), cluster.status("rest")["cause"]
    weights = cluster.kahn("cat", "rest", "weights_0").stdout
    then = before[8 * ANTENNAS * CHANNELS :][: len(weights)]
    print(f"{sum(weights)} of {len(weights)} have weight, and {sum(then)} had")
    verdict(
        (cluster.kahn("cat", "night", "weights_0").stdout != before and "the old night's output has changed")
        or (not sum(weights) >= sum(then) / 2 > 0 and "the new night lacks the kept samples"),
        "a new night goes on from the kept samples",
    )
