"""After a restart of all holders, `durable` is what it was or null, also while nothing new is released.

A disk doesn't show its last round as released. The antenna is off, so no later round hides that, and the job is
cancelled, so no checkpoint does. In one trial the holders all come back at once. In the other, one comes back with two
spares, which leaves the end of the last epoch in doubt until the others follow.
"""

import signal
import time
from itertools import pairwise

from _leads_live import SECOND, Cluster, comes_true, verdict

WORKERS = range(5)


def trial(first_back):
    with Cluster(len(WORKERS)) as cluster:
        antennas, start = cluster.antennas(cluster.map({0: [0, 1, 2]})), int(time.time()) + 3
        cluster.submit("night", [0], start)
        seen = []

        def durable():
            now = cluster.status("night")["live_sources"]["antenna_0"]["durable"]
            seen.extend([] if now is None else [now])
            return now or 0

        def epochs():
            return sum(cluster.log(f"worker{n}").count("is held by") for n in WORKERS)

        assert comes_true(lambda: durable() > SECOND, 60)
        cluster.kahn("cancel", "night")
        time.sleep(2)
        antennas.stop()
        sent = (time.time() - start) * SECOND
        assert comes_true(lambda: durable() >= sent, 60), "what was sent was not released"

        # The owner's last word can be read only while the others stand still.
        cluster.signal(signal.SIGSTOP, *WORKERS[1:])
        durable()
        cluster.kill(*WORKERS)
        before = epochs()
        cluster.start(*first_back)
        assert comes_true(lambda: epochs() > before, 60), "no epoch was begun"
        for _ in range(4):
            time.sleep(0.5)
            durable()
        cluster.start(*(n for n in WORKERS if n not in first_back))
        assert comes_true(durable, 60), "`durable` stayed null"
        return [f"from {a} to {b} bytes with {first_back} back" for a, b in pairwise(seen) if b < a]


falls = trial([0, 1, 2]) + trial([0, 3, 4])
verdict(falls and f"`durable` fell {', and '.join(falls)}", "`durable` never fell")
