"""A paced source writes 10 tokens a second to a stage that can take about 16. The only worker is away for 40 s, and comes back.
The source then writes all that is due into its queue at once, and the job takes about a minute to catch up.
Right: while its saved output is over 20 s late, the job is not `healthy`, and `behind_seconds` is over 10.
The control states a capacity of one token, so that the backlog stays in the source."""

import time

from _health import CONTROL, Cluster, conclude, slow, until

from _harness.processes import end

with Cluster() as c:
    first = c.worker("--allow-programs", threads=4)
    c.watch()
    processes = {"clock": {"kind": "count", "rate": 10}, "work": slow(0.05), "out": {"kind": "sink"}}
    c.submit("night", processes, [("clock>work", {"capacity": 8} if CONTROL else {}), "work>out"])
    time.sleep(5)
    end(c.workers[first])
    time.sleep(40)
    c.worker("--allow-programs", threads=4)
    until(lambda: c.status("night")["state"] == "running", 30, "recovery")
    time.sleep(2)
    looks = []
    for _ in range(10):
        looks.append(c.look("night", 80))
        time.sleep(1)
looks = [look for look in looks if look[0] > 20]
assert looks, "the job was not late"
wrong = [look for look in looks if "healthy" in look[2:] or (look[1] or 0) < 10]
late, told = (wrong or looks)[0][:2]
conclude(
    wrong,
    f"{len(wrong)} of {len(looks)} looks call the job healthy: it is {late:.0f} s late, and says {told} s",
    "its lag is told",
)
