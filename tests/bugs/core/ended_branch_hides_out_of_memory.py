"""A fork comes after a user's code. One branch's sink ends, and a backlog that three others share then fills the worker. That ending counts only with
a later checkpoint, but none is committed with such a backlog. So the leader takes the sink for running, and the job stays `running` for ever,
with all of the worker's memory. Right: it stops as `out_of_memory`, as it does with `add` in place of the user's code."""

import sys

from _core import *


def trial(**stage):
    n = Net()
    n.p("one", "count", tokens=1)
    n.p("user", **stage)
    n.p("seed", "map")
    n.p("numbers", "count")
    n.p("both", "gather")
    n.p("blocks", "map", size=65536)
    n.p("split", "fork")
    n.p("peek", "slice", skip=600, take=1)
    n.p("sample", "sink")
    n.p("late", "slice", skip=10**9)
    n.p("pair", "zip")
    n.p("out", "sink")
    n.chain("one", "user", "seed", "both", "blocks", "split", "peek", "sample")
    n.c("numbers", "both.1")
    n.chain("split.1", "late", "pair", "out")
    for i in range(3):
        n.chain(f"split.{i + 2}", n.p(f"pass{i}", "slice"), f"pair.{i + 1}")
    with Cluster() as c:
        c.worker("128MiB", extra=["--allow-programs"])
        c.submit(n, "--workers", 1).check_returncode()
        status = c.wait(timeout=80)
        said = f"{status['state']}, with {status['sinks']['sample']} and {status.get('no_checkpoint')}"
        print(f"with `{stage['kind']}`: {said}", flush=True)
        return status["state"] == "out_of_memory", said


if not trial(kind="add")[0]:
    print("the control failed")
    sys.exit(2)
verdict(*trial(kind="command", command=["cat"], size=64, memory="8MiB"))
