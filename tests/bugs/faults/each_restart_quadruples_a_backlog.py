"""A job with a slow branch and no spare loses a worker, up to ten times. Each replay lacks a few tokens, yet
quadruples the branch's backlog, which a `stop` must then wait for.

numbers (count) -> split (fork) -> archive (sink)
                                -> pair (zip, with a clock of 500 tokens a second) -> slow (sink)

Right: the backlog stays within six times that of the first run. With --control nothing is killed.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "history"))
from _history import CONTROL, Cluster, conclude, until

SIZE, RATE, RESTARTS = 64, 500, 10
PROCESSES = {
    "numbers": {"kind": "count", "size": SIZE, "group": "a"},
    "split": {"kind": "fork", "group": "a"},
    "archive": {"kind": "sink", "group": "b"},
    "clock": {"kind": "count", "rate": RATE, "group": "b"},
    "pair": {"kind": "zip", "group": "b"},
    "slow": {"kind": "sink", "group": "b"},
}
CHANNELS = ["numbers>split", "split.0>archive", "split.1>pair.1", "clock>pair.0", "pair>slow"]


def backlog(cluster):
    """In tokens, once `slow` has saved 4 s more."""
    before = cluster.saved("job", "slow")
    until(lambda: cluster.saved("job", "slow") > before + 4 * RATE * 8, 60, "the job goes on", 0.3)
    sinks = cluster.status("job")["sinks"]
    return sinks["archive"]["saved_bytes"] // SIZE - sinks["slow"]["saved_bytes"] // 8


with Cluster() as cluster:
    cluster.start(2)
    cluster.submit("job", PROCESSES, CHANNELS, "--workers", 2)
    backlogs = [backlog(cluster)]
    while len(backlogs) <= RESTARTS and backlogs[-1] <= 6 * backlogs[0]:
        if not CONTROL:
            cluster.kill(cluster.host("job", "pair"))
            cluster.start(1)
        backlogs.append(backlog(cluster))
    conclude(
        backlogs[-1] > 6 * backlogs[0],
        f"the backlog grew as {backlogs} tokens, so a stop would take {backlogs[-1] // RATE} s",
        f"the backlog was {backlogs} tokens",
    )
