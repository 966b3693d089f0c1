"""Thirteen jobs run on two workers. Both workers are killed and started again, with the same memory.

Trigger: each job has just over 1,000 processes and channels, so all are planned side by side, and each sizes its windows
by memory that the others also take for free. With --control they have just under 1,000, and are planned in turn.

Right: every job saves again.
"""

from _plans import CONTROL, Cluster, Net

from _harness.processes import end
from _harness.verdicts import conclude
from _harness.waits import comes_true, until

SOURCES = 495 if CONTROL else 505
JOBS = [f"j{n}" for n in range(13)]

with Cluster() as cluster:
    cluster.start(2, "256MiB")
    for job in JOBS:
        net = Net(job)
        sources = [net.add("count", rate=1, size="4KiB", group="a") for _ in range(SOURCES)]
        net.add("sink", net.add("zip", *sources, group="b"), name="out", group="b")
        cluster.submit(net)
        until(lambda: cluster.saved(job), 60, "a job starts")
    # Which jobs' writers share a worker is a matter of chance.
    for _ in range(5):
        end(*cluster.workers)
        before = {job: cluster.saved(job) for job in JOBS}
        cluster.start(2, "256MiB")
        still = lambda: [job for job in JOBS if cluster.saved(job) == before[job]]
        is_unfit = lambda job: "does not fit" in (cluster.status(job)["cause"] or "")
        until(lambda: all(map(is_unfit, still())), 90, "each job goes on or is refused", 0.5)
        if not comes_true(lambda: not still(), 15, 0.5):
            break
    unfit = [cluster.status(job)["cause"] for job in still()]
conclude(unfit, f"{len(unfit)} of {len(JOBS)} jobs stay paused: {unfit[:1]}", "every job saves again")
