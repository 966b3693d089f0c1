"""A job needs two large workers. One dies, which leaves the other and a small spare. A tiny job runs beside it.
Right: the job's cause doesn't blame other jobs, unless it does run once they are cancelled."""

import itertools

from _known import *

processes, channels = {}, []
for group in "ab":
    chain = [f"{group}{n}" for n in range(8)]
    kinds = [
        {"kind": "count", "size": 8 << 20, "rate": 1},
        *[{"kind": "map", "size": 8 << 20}] * 5,
        {"kind": "map"},
        {"kind": "sink"},
    ]
    processes |= {name: kind | {"group": group} for name, kind in zip(chain, kinds)}
    channels += itertools.pairwise(chain)
tiny = {"source": {"kind": "count", "rate": 10}, "out": {"kind": "sink"}}


def trial(has_tiny):
    with Site() as site:
        store = site.dir / "store"
        start = lambda memory: site.start(
            KAHN, "worker", "--store", store, "--threads", 1, "--memory", memory
        )
        start("200MiB")
        until(lambda: members(site, store), 30, "a leader")
        if has_tiny:
            site.kahn(store, "submit", site.network("tiny", tiny, [("source", "out")]), "--workers", 1)
            until(lambda: site.saved(store, "tiny"), 30, "output")
        victim = start("200MiB")
        site.kahn(store, "submit", site.network("j", processes, channels), "--workers", 2)
        until(lambda: total(site.status(store, "j")) > 16, 30, "output")
        start("64MiB")
        until(lambda: len(members(site, store)) == 3, 30, "a spare")
        site.kill(victim)
        time.sleep(8)
        status = site.status(store, "j")
        print(f"{'beside a tiny job' if has_tiny else 'alone'}: {status['state']}: {status['cause']}")
        if has_tiny:
            site.kahn(store, "cancel", "tiny")
            time.sleep(8)
        later = site.status(store, "j")
        if has_tiny:
            print(f"once that is cancelled: {later['state']}: {later['cause']}")
        return "other jobs" in (status["cause"] or "") and later["state"] != "running"


assert not trial(False), "the control blames other jobs"
verdict(
    trial(True) and "other jobs are blamed, but the job does not fit without them either", "the cause is true"
)
