"""A small paced job runs on one of two workers. The idle one is drained, and two fresh workers join.
Right: the job goes on having its floors kept every second or two, as it does if the idle worker stays."""

import json
import sys
import time

from _history import Cluster, chain, until

LEVEL = "info,kahn_core::worker::floors=debug"


def floors(drains):
    with Cluster() as cluster:
        for _ in range(2):
            cluster.worker(level=LEVEL)
        cluster.submit(chain("job", 1))

        def taken():
            return sum(open(child.log).read().count("a floor is kept") for child in cluster.workers.values())

        until(lambda: taken() >= 2, "floors")
        idle = next(
            worker["address"]
            for worker in json.loads(cluster.kahn("workers", "--json").stdout)["workers"]
            if not worker["jobs"]
        )
        for _ in range(2):
            cluster.worker(level=LEVEL)
        if drains:
            assert cluster.kahn("drain", idle).returncode == 0
        time.sleep(10)
        before = taken()
        time.sleep(25)
        status = cluster.status("job")
        print(
            f"{'drained' if drains else 'left alone'}: {taken() - before} floors in 25 s; {status['state']}, {status['verdict']}; events: {[e['event'] for e in cluster.events('job')]}"
        )
        return taken() - before


control, tried = floors(False), floors(True)
assert control >= 10, "the control takes too few"
print(
    f"{'RIGHT' if tried >= 10 else 'WRONG'}: {tried} floors in 25 s after an idle worker left, and {control} if it stayed"
)
sys.exit(tried < 10)
