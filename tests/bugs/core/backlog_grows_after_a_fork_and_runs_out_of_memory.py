"""A delayed branch fans out to sixteen stages. The network needs one backlog of 100 MiB, in the queue before that fork, as a
control with that one capacity shows. On a worker of 1 GiB it must finish: a backlog of half the memory is promised to fit."""

from _core import *

N, SIZE, STAGES = 1600, 65536, 16


def trial(capacity):
    n = Net()
    n.p("numbers", "count", tokens=N + 10, size=SIZE)
    n.p("split", "fork")
    n.p("later", "slice", skip=N)
    n.p("fan", "fork")
    n.p("pair", "zip")
    n.p("out", "sink")
    n.chain("numbers", "split", "later", "pair", "out")
    n.c("split.1", "fan", capacity=capacity)
    for i in range(STAGES):
        n.p(f"beam{i}", "add", amount=i)
        n.c(f"fan.{i}", f"beam{i}")
        n.c(f"beam{i}", f"pair.{i + 1}")
    with Cluster() as c:
        c.worker("1GiB")
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=120)
        grown = {e["channel"] for e in c.events() if e["event"] == "grow"}
        print(
            f"capacity {capacity}: {s['state']}, peak {max(c.peaks()) >> 20} MiB, {len(grown)} queues grew; the one before the fork:",
            "split.1->fan.0" in grown,
        )
        return s["state"] == "finished" and is_same(s, n), s


assert trial("101MiB")[0], "the control did not finish"
is_right, s = trial(None)
verdict(is_right, f"a network that needs a backlog of 100 MiB is {s['state']} on 1 GiB")
