"""A live job with a standing backlog loses a worker while its input rests. When input comes again, a sink saves none of it.

samples (live) -> split (fork) -> archive (sink)
                               -> pair (zip, with a clock of 20 tokens a second) -> slow (sink)

The clock is held back until `gate` ends, so the queue before `pair` grows. The checkpoint has all of that backlog, so there is
nothing to replay.

Right: `archive` saves the new input within 20 s; the promise is 6 s. With --control nothing is killed.
"""

import random
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "history"))
from _history import CONTROL, Cluster, comes_true, conclude, until

PROCESSES = {
    "samples": {"kind": "live", "size": 64, "group": "a"},
    "split": {"kind": "fork", "group": "a"},
    "archive": {"kind": "sink", "group": "b"},
    "gate": {"kind": "live", "group": "b"},
    "clock": {"kind": "count", "rate": 20, "group": "b"},
    "ticks": {"kind": "gather", "group": "b"},
    "pair": {"kind": "zip", "group": "b"},
    "slow": {"kind": "sink", "group": "b"},
}
CHANNELS = ["samples>split", "split.0>archive", "split.1>pair.1", "pair>slow"]
CHANNELS += ["gate>ticks.0", "clock>ticks.1", "ticks>pair.0"]
BURST, MORE = 1_600_000, 20 * 64
DATA = random.Random(1).randbytes(BURST + MORE)


def freed(cluster):
    return cluster.status("job")["live_sources"]["samples"]["trimmed"]


with Cluster() as cluster:
    cluster.start(2)
    cluster.submit("job", PROCESSES, CHANNELS, "--workers", 2)
    cluster.call("feed", "job", "samples", "--keep-open", input=DATA[:BURST])
    until(lambda: cluster.saved("job", "archive") == BURST, 60, "the job catches up with its input", 0.5)
    cluster.call("feed", "job", "gate", input=b"")
    until(lambda: freed(cluster) == BURST, 90, "checkpoints pass the input", 0.5)
    if not CONTROL:
        cluster.kill(cluster.host("job", "pair"))
        until(lambda: any(it["event"] == "recovery" for it in cluster.events("job")), 30, "a recovery")
    time.sleep(2)
    cluster.call("feed", "job", "samples", "--keep-open", input=DATA)
    has_saved = comes_true(lambda: cluster.saved("job", "archive") == len(DATA), 20, 0.5)
    cluster.story("job")
    print(cluster.call("why", "job", "archive", check=False).stdout.decode())
    saved = cluster.saved("job", "archive") - BURST
    conclude(not has_saved, f"`archive` saved {saved} of {MORE} new bytes in 20 s", "`archive` saves")
