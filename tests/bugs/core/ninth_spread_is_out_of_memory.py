"""Twelve delay lines in a row each hold 20 MiB, on sixteen workers of 64 MiB: under a quarter of their memory. No fault.
The lines fill one after another, and each is spread to a worker with room. After eight such moves the leader makes no more,
and the job stops as `out_of_memory` while several of its workers hold nothing.
Right: it saves. The control gives each line a group, so that none has to be spread."""

import json
import time

from _core import Cluster, verdict
from _delays import delay_lines, goes_on, require

LINES, WORKERS = 12, 16


def trial(net):
    with Cluster() as cluster:
        cluster.worker("64MiB")
        time.sleep(0.5)
        for _ in range(WORKERS - 1):
            cluster.worker("64MiB")
        cluster.submit(net, "--workers", WORKERS)
        goes, state = goes_on(cluster, 60)
        moves = sum(event["event"] == "move" for event in cluster.events())
        unused = sum(peak < 24 << 20 for peak in cluster.peaks())
        up = len(json.loads(cluster.kahn("workers", "--json").stdout)["workers"])
        print(story := f"after {moves} moves, with {unused} of {up} workers never used, the job is {state}")
        return goes, story


grouped = delay_lines(LINES, LINES * 20 << 20)
for line in range(LINES):
    for name in ("split", "later", "pair"):
        grouped.d["processes"][f"{name}{line}"]["group"] = f"g{line}"
require(*trial(grouped))
verdict(*trial(delay_lines(LINES, LINES * 20 << 20)))
