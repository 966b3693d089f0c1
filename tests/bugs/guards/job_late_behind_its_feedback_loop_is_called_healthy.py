"""A paced source writes 10 tokens a second into a feedback loop that goes round twice a second: each token is joined to the loop's last result.
The backlog grows in the queue before the join, whose reader waits for the loop.
Right: with its saved output over 20 s late, the job is not `healthy`, and `behind_seconds` is over 10.
The control has the same slow stage, with no loop."""

import time

from _health import CONTROL, Cluster, conclude, slow

with Cluster() as c:
    c.worker("--allow-programs", threads=4)
    c.watch()
    processes = {"clock": {"kind": "count", "rate": 10}, "solve": slow(0.5), "out": {"kind": "sink"}}
    if CONTROL:
        channels = ["clock>solve", "solve>out"]
    else:
        processes |= {"join": {"kind": "zip"}, "split": {"kind": "fork"}}
        channels = [
            "clock>join.0",
            "join>solve",
            "solve>split",
            "split.0>out",
            ("split.1>join.1", {"initial": [0]}),
        ]
    c.submit("night", processes, channels)
    time.sleep(30)
    looks = []
    for _ in range(6):
        looks.append(c.look("night", 80))
        time.sleep(2)
assert all(late > 20 for late, *_ in looks), "the job was not late"
wrong = [look for look in looks if "healthy" in look[2:] or (look[1] or 0) < 10]
late, told = (wrong or looks)[-1][:2]
conclude(
    wrong,
    f"{len(wrong)} of 6 looks call the job healthy: it is {late:.0f} s late, and says {told} s",
    "its lag is told",
)
