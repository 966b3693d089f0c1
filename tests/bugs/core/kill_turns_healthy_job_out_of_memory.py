"""A fork's five branches each wait with the same 100 MiB, so a worker of 512 MiB is a quarter full. It is killed, and
replaced by a like one. The job must recover and finish, as it does with no kill."""

from concurrent.futures import ThreadPoolExecutor

from _core import *

N, BRANCHES, TICKS = 1600, 5, 900
n = Net()
# A running hash of a counter, as blocks of 64 KiB.
n.p("numbers", "count", tokens=N)
n.p("hash", "zip")
n.p("again", "fork")
n.p("blocks", "map", size=65536)
n.chain("numbers", "hash", "again", "blocks")
n.c("again.1", "hash.1", initial=[0])
# The gather takes the last block, then 90 s of ticks, and then the branches.
n.p("split", "fork")
n.p("last", "slice", skip=N - 1)
n.p("clock", "count", tokens=TICKS, rate=10)
n.p("join", "gather", counts=[1, TICKS + 1] + [1] * BRANCHES)
n.p("sum", "zip")
n.p("out", "sink")
n.chain("blocks", "split", "last", "join", "sum", "out")
n.c("clock", "join.1")
for i in range(BRANCHES):
    n.c(f"split.{i + 1}", f"join.{i + 2}")


def trial(kill):
    with Cluster() as c:
        w = c.worker("512MiB")
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=80)
        assert s["state"] == "running", s
        if kill:
            w.kill()
            c.worker("512MiB")
        s = c.wait(timeout=90)
        print("kill" if kill else "no kill", "-> peak", w.peak >> 20, "MiB,", s["state"], s["cause"] or "")
        return s


with ThreadPoolExecutor() as pool:
    control, s = pool.map(trial, (False, True))
assert control["state"] == "finished" and is_same(control, n), "the control did not finish"
verdict(s["state"] == "finished" and is_same(s, n), f"after one kill the job is {s['state']}: {s['cause']}")
