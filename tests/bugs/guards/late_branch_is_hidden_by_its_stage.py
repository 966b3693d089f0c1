"""Two paced branches, one of which cannot keep its pace, so that its backlog grows in a queue whose reader never waits. If the branches' names
differ only in a number, they are one stage, and since the quick branch's reader waits, the backlog is not counted: the job is `healthy`.
Right: as docs/watching.md says, time in a queue counts if its reader never waits. The control is the same network with other names."""

import sys
import time

from _guards import Cluster, conclude


def submit(cluster, job, names):
    processes, channels = {}, []
    for name, seconds in zip(names, [0.5, 0]):
        processes |= {
            f"clock_{name}": {"kind": "count", "rate": 10},
            f"filter_{name}": {
                "kind": "command",
                "command": ["sh", "-c", f"sleep {seconds}; cat"],
                "size": 64,
            },
            f"out_{name}": {"kind": "sink"},
        }
        channels += [(f"clock_{name}", f"filter_{name}"), (f"filter_{name}", f"out_{name}")]
    cluster.submit(job, processes, channels)


with Cluster() as c:
    c.worker("--allow-programs", threads=8, memory="2GiB")
    c.watch()
    jobs = {"numbered": "01", "control": "ab"}
    for job, names in jobs.items():
        submit(c, job, names)
    time.sleep(45)
    seen = {job: [] for job in jobs}
    for _ in range(4):
        for job, names in jobs.items():
            status = c.status(job)
            late = time.time() - status["origin"] - status["sinks"][f"out_{names[0]}"]["saved_bytes"] / 80
            seen[job] += [status["verdict"]["health"], c.metric_verdict(job)]
            print(f"{job}: output is {late:.0f} s late; {status['verdict']}; metric: {seen[job][-1]}")
        time.sleep(2)
if "healthy" in seen["control"]:
    print("the control has failed")
    sys.exit(2)
count = seen["numbered"].count("healthy")
conclude(
    count, f"{count} of 8 verdicts are `healthy`, with a branch over 30 s late", "the late branch is told"
)
