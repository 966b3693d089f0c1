"""A paced job with a slow branch is cancelled, and a mend that needs a replay turns out to be refused, since it drops a stage with a backlog before it.
Right: the job is cancelled again, with about the output that it had, and can be resumed."""

import time

from _changes import Cluster, conclude, jumps, network, values


def job(stages):
    processes = {
        "src": {"kind": "count", "rate": 200},
        "split": {"kind": "fork"},
        "out": {"kind": "sink"},
        "gate": {"kind": "live"},
        "late": {"kind": "select"},
        "never": {"kind": "sink"},
        "early": {"kind": "add", "amount": 0},
    }
    channels = ["split.0>out", "gate>late.0", "late>never"]
    channels += ["src>early", "early>split", "split.1>late.1"] if stages == "before" else []
    channels += ["src>split", "split.1>early", "early>late.1"] if stages == "after" else []
    return network("job", processes, channels)


with Cluster(2) as cluster:
    cluster.submit(job("before"))
    cluster.until(lambda: cluster.saved("job", "out") > 2000)
    cluster.run("cancel", "job")
    time.sleep(3)
    before = cluster.saved("job", "out") // 8
    mend = cluster.submit(job("after"), "--mend", check=False)
    time.sleep(1)
    status, after = cluster.status("job"), cluster.saved("job", "out") // 8
    story = f"the mend exits {mend.returncode}; the job is {status['state']}, and has gone from {before} to {after} tokens"
    print(story, mend.text, [event["event"] for event in cluster.events("job")])
    is_wrong = (mend.returncode, status["state"]) != (2, "cancelled") or after > before + 100
    cluster.submit(job("before"))
    cluster.until(lambda: cluster.saved("job", "out") // 8 > after + 100)
    is_wrong |= bool(jumps(values(cluster.cat("job", "out"))))
conclude([story] * is_wrong, "it stayed cancelled, and then resumed")
