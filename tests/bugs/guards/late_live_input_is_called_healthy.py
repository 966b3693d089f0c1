"""A stage takes at most 2 tokens a second from a feed that brings 10, so after 30 s it works on input that is over 20 s old.
Right: the verdict is `falling behind`, also if a second, wider feed keeps up. The narrow feed alone is the control."""

import subprocess
import time

from _guards import Cluster, conclude

with Cluster() as c:
    c.worker("--allow-programs", threads=4)
    c.watch()
    narrow = {
        "narrow": {"kind": "live", "size": 8},
        "slow": {"kind": "command", "command": ["sh", "-c", "sleep 0.5; cat"], "size": 64},
        "out": {"kind": "sink"},
    }
    channels = [{"from": "narrow", "to": "slow", "capacity": 8}, ("slow", "out")]
    c.submit("control", narrow, channels)
    c.submit(
        "both",
        narrow | {"wide": {"kind": "live", "size": 8192}, "other": {"kind": "sink"}},
        [*channels, ("wide", "other")],
    )
    feeds = [("control", "narrow", 8), ("both", "narrow", 8), ("both", "wide", 8192)]
    feeders = [(c.spawn("feed", job, source, stdin=subprocess.PIPE), size) for job, source, size in feeds]
    sent, verdicts = [], {}
    for _ in range(300):
        for feeder, size in feeders:
            feeder.stdin.write(bytes(size))
            feeder.stdin.flush()
        sent.append(time.time())
        time.sleep(0.1)
    for job in "both", "control":
        status = c.status(job)
        late = sent[-1] - sent[status["sinks"]["out"]["saved_bytes"] // 8]
        verdicts[job] = status["verdict"]["health"], c.metric_verdict(job), late
        print(f"{job}: really {late:.0f} s behind; {status['verdict']}; metric: {verdicts[job][1]}")
assert verdicts["control"][0] != "healthy" and verdicts["both"][2] > 15
conclude(
    "healthy" in verdicts["both"],
    f"a job that is {verdicts['both'][2]:.0f} s behind one of its feeds is `healthy`",
    "a late feed is told",
)
