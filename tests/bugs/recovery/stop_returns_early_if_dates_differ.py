"""`kahn stop` runs on a machine whose date is 3 s behind the workers', and `kahn export` follows it.
Right: `stop` returns once the job has finished, so the export is whole, as it is when the dates agree."""

import os
import subprocess
import sys
import time

from _history import KAHN, Cluster, until

TRIES = 5


def short_exports(cluster, offset):
    count = 0
    for number in range(TRIES):
        name = f"job{offset.strip('+')}-{number}"
        # The token of `last` is read only once `slow` has ended, and then takes about a second to work off.
        processes = {
            "slow": {"kind": "count", "rate": 0.01},
            "last": {"kind": "count", "tokens": 1},
            "both": {"kind": "gather", "counts": [1000, 1]},
            "many": {"kind": "repeat", "times": 20_000_000},
            "sum": {"kind": "zip", "counts": [20_000_000]},
            "out": {"kind": "sink"},
        }
        links = "slow>both.0 last>both.1 both>many many>sum sum>out"
        cluster.submit(
            {
                "name": name,
                "processes": processes,
                "channels": [dict(zip(("from", "to"), link.split(">"))) for link in links.split()],
            }
        )
        until(lambda: cluster.saved(name), "output")
        time.sleep(0.7 + 0.1 * number)
        done = subprocess.run(
            ["faketime", "-f", offset, KAHN, "stop", name],
            env={**cluster.env, "DONT_FAKE_MONOTONIC": "1"},
            capture_output=True,
            text=True,
            timeout=60,
        )
        cluster.kahn("export", name, f"{cluster.folder}/{name}")
        exported = os.path.getsize(f"{cluster.folder}/{name}/out.bin")
        assert cluster.kahn("wait", name).returncode == 0
        print(
            f"date {offset}: stop exits {done.returncode}, {done.stdout.strip()!r}; exported {exported} of {cluster.saved(name)} bytes"
        )
        count += done.returncode == 0 and exported < cluster.saved(name)
    return count


with Cluster() as cluster:
    for _ in range(2):
        cluster.worker()
    control, tried = short_exports(cluster, "+0s"), short_exports(cluster, "-3s")
assert control == 0, "the control is wrong too"
print(
    f"WRONG: stop exited 0 before the job had finished in {tried} of {TRIES} tries"
    if tried
    else "RIGHT: stop waited for the job"
)
sys.exit(tried > 0)
