"""A running hash, 40 stages and a second, slow, running hash, which goes round once for each token that reaches it. After a stop the stages'
queues only drain. But all that lies between two loops counts as inside them, so `stop` says that a loop goes on by itself, and exits 1 before
the job has finished. Right: it waits and exits 0, as it does without the first loop."""

import sys

from _core import *


def trial(has_first_loop):
    n = Net()
    first = [n.p("numbers", "count")]
    if has_first_loop:
        first += [n.p("hash", "zip"), n.p("again", "fork")]
        n.c("again.1", "hash.1", initial=[0])
    stages = [n.p(f"add{i}", "add") for i in range(40)]
    n.p("slow", "command", command=["sh", "-c", "sleep 0.03; cat"], size=8, memory="8MiB")
    n.chain(*first, *stages, n.p("sum", "zip"), "slow", n.p("back", "fork"), n.p("out", "sink"), capacity=64)
    n.c("back.1", "sum.1", initial=[0])
    with Cluster() as c:
        c.worker(extra=["--allow-programs"])
        c.submit(n, "--workers", 1).check_returncode()
        while c.status()["sinks"]["out"]["saved_bytes"] < 80:
            time.sleep(0.2)
        stop = c.kahn("stop", "j", timeout=100)
        said = f"stop exits {stop.returncode} {stop.stderr!r}; the job is then {c.status()['state']}"
        said += f", and {c.wait()['state']} in the end"
        print(f"{'with' if has_first_loop else 'without'} the first loop: {said}", flush=True)
        return stop.returncode == 0, said


if not trial(False)[0]:
    print("the control failed")
    sys.exit(2)
verdict(*trial(True))
