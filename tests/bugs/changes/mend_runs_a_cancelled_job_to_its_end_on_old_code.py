"""A paced job is cancelled a tenth of the way through, since a stage is wrong, and is mended once its clock has passed its end. The mend runs it "only
to come to a stand", but the source catches up at full speed, and all the rest is saved from the old stage. Then the mend is refused, since all sinks have ended.

Right: the new stage makes most of the rest, or a refused mend leaves the output about as it was, as on df82f81. Control: it is mended at once."""

import sys
import time

from _changes import Cluster, conclude, network, values

TOKENS, NEW = 1000, 10**9


def chain(amount):
    processes = {
        "numbers": {"kind": "count", "tokens": TOKENS, "rate": 100},
        "fixed": {"kind": "add", "amount": amount},
        "next": {"kind": "add", "amount": 0},
        "out": {"kind": "sink"},
    }
    return network("job", processes, ["numbers>fixed", "fixed>next", "next>out"])


def trial(pause):
    with Cluster(2) as cluster:
        cluster.submit(chain(0))
        cluster.until(lambda: cluster.saved("job", "out") > 800)
        cluster.run("cancel", "job")
        time.sleep(pause)
        before = cluster.saved("job", "out") // 8
        mend = cluster.submit(chain(NEW), "--mend", check=False)
        cluster.run("wait", "job", check=False)
        old = int((values(cluster.cat("job", "out")) < NEW).sum())
    story = f"the mend exits {mend.returncode}, and the old stage's output goes from {before} to {old} of {TOKENS}"
    print(f"after {pause} s: {story}", mend.text)
    return [story] if old > (before + TOKENS) // 2 else []


if trial(0.3):
    print("the control failed")
    sys.exit(2)
conclude(trial(10), "the old stage did not run on")
