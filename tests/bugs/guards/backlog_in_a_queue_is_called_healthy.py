"""A paced source writes 10 small tokens a second to a stage that takes at most 2, over a channel with no stated capacity.
Right: after 45 s, with its output over 30 s late, the job is not `healthy`. The control states a capacity of one token."""

import time

from _guards import Cluster, conclude

with Cluster() as c:
    c.worker("--allow-programs", threads=4)
    c.watch()
    processes = {
        "clock": {"kind": "count", "rate": 10},
        "slow": {"kind": "command", "command": ["sh", "-c", "sleep 0.5; cat"], "size": 64},
        "out": {"kind": "sink"},
    }
    c.submit("control", processes, [{"from": "clock", "to": "slow", "capacity": 8}, ("slow", "out")])
    c.submit("plain", processes, [("clock", "slow"), ("slow", "out")])
    time.sleep(45)
    seen = {}
    for job in "plain", "control":
        status = c.status(job)
        late = time.time() - status["origin"] - status["sinks"]["out"]["saved_bytes"] / 80
        seen[job] = status["verdict"]["health"], c.metric_verdict(job), late
        print(
            f"{job}: output is {late:.0f} s late; {status['verdict']}; lag_seconds {status['lag_seconds']:.1f}; metric: {seen[job][1]}"
        )
assert seen["control"][0] == "falling_behind" and seen["plain"][2] > 25
conclude(
    "healthy" in seen["plain"],
    f"a job that cannot keep its pace, and is {seen['plain'][2]:.0f} s late, is `healthy`",
    "a growing backlog is told",
)
