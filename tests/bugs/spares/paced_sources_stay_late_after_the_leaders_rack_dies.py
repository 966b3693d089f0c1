"""After the leader dies together with another worker of a job, paced sources on spares are 3 s late for good, and status hides it.

Three sources of 100 tokens a second each feed a sink. Two of their workers, one of which leads, are in one rack. That rack is
killed, and spares take over. Later the third worker is killed, and a spare takes over from it too.

Right: token i is due i/100 s after the job first started, so each sink catches up with that clock, to within 1.5 s.
With --control the leader is in another rack, and lives.
"""

import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict

RATE, CONTROL = 100, "--control" in sys.argv

with Cluster() as site:
    if CONTROL:
        site.start(1, "--domain", "two")
    site.start(2, "--domain", "one")
    if not CONTROL:
        site.start(1, "--domain", "two")
    rack = list(site.workers.values())[CONTROL:][:2]
    third = next(it for it in site.workers.values() if it not in rack)
    processes = {}
    for side in "abc":
        processes[f"numbers_{side}"] = {"kind": "count", "rate": RATE, "group": side}
        processes[f"out_{side}"] = {"kind": "sink", "group": side}
    path = site.network_file(network("job", processes, [f"numbers_{side}>out_{side}" for side in "abc"]))
    site.call("submit", path, "--workers", 3)
    time.sleep(2)
    site.start(3, "--domain", "three")
    time.sleep(2)

    def lateness():
        status = site.status("job")
        age = time.time() - status["origin"]
        late = {name: round(age - it["saved_bytes"] / 8 / RATE, 1) for name, it in status["sinks"].items()}
        print(
            f"at {age:.0f} s: late by {late}; status has lag_seconds {status['lag_seconds']:.2f}, {status['verdict']['health']}"
        )
        return max(late.values()), status["lag_seconds"]

    lateness()
    for worker in rack:
        worker.kill()
    time.sleep(10)
    lateness()
    third.kill()
    time.sleep(15)
    late, told = lateness()
    site.show("job")
    verdict(
        late > 1.5 and f"a paced source stays {late} s late, and status gives a lag of {told:.1f} s",
        "the sources are on time",
    )
