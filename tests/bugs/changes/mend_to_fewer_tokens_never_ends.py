"""A mend lowers a source's `tokens`, or a slice's `take`, below what it has already passed.
Right: the mend is refused, or the job ends. It must not pass both the old limit and the new one."""

import time

from _changes import Cluster, conclude, network

OLD = 6000


def job(kind, limit):
    source = {"kind": "count" if kind == "slice" else kind, "rate": 1000}
    if kind == "slice":
        processes = {"src": source, "first": {"kind": "slice", "take": limit}, "out": {"kind": "sink"}}
        return network("job", processes, ["src>first", "first>out"])
    return network("job", {"src": {**source, "tokens": limit}, "out": {"kind": "sink"}}, ["src>out"])


def trial(kind, new):
    with Cluster(2) as cluster:
        cluster.submit(job(kind, OLD))
        cluster.until(lambda: cluster.saved("job", "out") > 1000 * 8)
        mend = cluster.submit(job(kind, new), "--mend", check=False)
        cluster.until(
            lambda: (
                cluster.status("job")["state"] == "finished" or cluster.saved("job", "out") > (OLD + 2000) * 8
            )
        )
        time.sleep(0.5)
        state, tokens = cluster.status("job")["state"], cluster.saved("job", "out") // 8
        story = f"{kind}, from {OLD} to {new}: mend exit {mend.returncode}, and the job is {state} with {tokens} tokens"
        print(story)
        return [story] if tokens > OLD else []


assert not trial("count", 5000), "the control went wrong"
conclude(trial("count", 500) + trial("random", 500) + trial("slice", 500), "the job ends")
