"""A `gather` or `merge` reads a short source that has ended, and a live one. A mend gives the same two channels each other's
ports, or puts a new input before them. More input is fed and acknowledged.
Right: the mend is refused, or every token of every source comes out once. The controls keep the old ports' numbers."""

import numpy as np
from _changes import Cluster, conclude, network, values

DATA = np.arange(1000, 21000, dtype="<u8").tobytes()


def job(kind, order):
    sources = {
        "short": {"kind": "count", "tokens": 10},
        "live": {"kind": "live"},
        "extra": {"kind": "count", "start": 50000, "tokens": 100},
    }
    processes = {name: sources[name] for name in order} | {"join": {"kind": kind}, "out": {"kind": "sink"}}
    return network(
        "job", processes, [f"{name}>join.{port}" for port, name in enumerate(order)] + ["join>out"]
    )


def trial(kind, before, after):
    with Cluster(1) as cluster:
        cluster.submit(job(kind, before))
        cluster.run("feed", "job", "live", "--keep-open", input=DATA[:8000])
        cluster.until(lambda: cluster.saved("job", "out") == 8080)
        mend = cluster.submit(job(kind, after), "--mend", check=False)
        if mend.returncode == 2:
            print(f"{kind} {after}: refused: {mend.text}")
            return []
        assert mend.returncode == 0, mend.text
        feed = cluster.run("feed", "job", "live", input=DATA, check=False)
        wait = cluster.run("wait", "job", check=False)
        right = [*range(10), *values(DATA).tolist(), *(range(50000, 50100) if "extra" in after else [])]
        got = sorted(values(cluster.cat("job", "out")).tolist())
        story = (
            f"{kind} from {before} to {after}: mend exited 0, feed {feed.returncode}, wait {wait.returncode}, "
            f"and the sink has {len(got)} of {len(right)} tokens"
        )
        print(story)
        return [] if got == right else [story]


faults = []
for kind in ["gather", "merge"]:
    assert not trial(kind, ["short", "live"], ["short", "live", "extra"]), "the control went wrong"
    faults += trial(kind, ["short", "live"], ["live", "short"])
    faults += trial(kind, ["live", "short"], ["extra", "live", "short"])
conclude(faults, "no stream was dropped")
