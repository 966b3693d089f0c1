"""A job whose delay lines hold a steady backlog, which is too large for one small worker."""

import time

from _core import STOPPED, Net

SIZE = 256 << 10


def delay_lines(lines, backlog, amount=1, loop=False):
    """A burst fills the lines at once, and then 20 tokens a second pass. Behind a loop, checkpoints save the backlog."""
    skip, n = backlog // lines // SIZE, Net()
    n.p("burst", "count", tokens=skip * lines + 5, size=SIZE)
    n.p("slow", "count", rate=20, size=SIZE)
    n.p("both", "gather", counts=[skip * lines + 5, 10**9])
    n.p("shift", "add", amount=amount)
    n.c("slow", "both.1")
    n.chain("burst", "both", "shift")
    last = "shift"
    if loop:
        n.chain(last, n.p("loop", "zip", size=SIZE), last := n.p("back", "fork"))
        n.c("back.1", "loop.1", initial=[0] * 64)
    for i in range(lines):
        fork, later = n.p(f"split{i}", "fork"), n.p(f"later{i}", "slice", skip=skip)
        pair = n.p(f"pair{i}", "zip", size=SIZE if i < lines - 1 else 8)
        n.chain(last, fork, later, pair)
        n.c(fork + ".1", pair + ".1")
        last = pair
    n.c(last, n.p("out", "sink"))
    return n


def start(cluster, workers, net):
    """Starts workers of 64 MiB and the job, and lets it settle."""
    cluster.worker("64MiB")
    time.sleep(0.5)
    for _ in range(workers - 1):
        cluster.worker("64MiB")
    cluster.submit(net, "--workers", workers)
    require(*goes_on(cluster, 40))
    time.sleep(3)


def goes_on(cluster, seconds):
    """Whether it saves 50 more tokens in that time, and its last state."""
    before, end = cluster.status()["sinks"]["out"]["saved_bytes"], time.time() + seconds
    while True:
        status = cluster.status()
        has_saved = status["sinks"]["out"]["saved_bytes"] > before + 400
        if has_saved or status["state"] in STOPPED or time.time() > end:
            return has_saved, f"{status['state']}: {status['cause']}"
        time.sleep(0.2)


def require(holds, text):
    if not holds:
        print(f"the control or the set-up failed: {text}")
        raise SystemExit(2)
