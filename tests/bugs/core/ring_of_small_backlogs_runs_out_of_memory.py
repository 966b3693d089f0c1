"""Sixteen pipelines in a ring each send a block of 20 MiB, and then the token that lets the next one read its block. One queue of
20 MiB is all that the network needs, as a control with that one capacity shows. On a worker of 256 MiB it must finish."""

from _core import *

K, N, SIZE = 16, 320, 65536


def trial(capacity):
    n = Net()
    for i in range(K):
        n.p(f"source{i}", "count", tokens=N + 1, size=SIZE, start=i)
        n.p(f"send{i}", "deal", counts=[N, 1])
        n.p(f"receive{i}", "gather", counts=[1, N])
        n.p(f"sum{i}", "zip")
        n.p(f"out{i}", "sink")
        n.c(f"source{i}", f"send{i}")
        n.chain(f"receive{i}", f"sum{i}", f"out{i}")
        n.c(f"send{i}.0", f"receive{i}.1", capacity=None if i else capacity)
        n.c(f"send{i}.1", f"receive{(i + 1) % K}.0")
    with Cluster() as c:
        c.worker("256MiB")
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=120)
        print(
            f"one capacity of {capacity}: {s['state']}, peak {max(c.peaks()) >> 20} MiB,",
            sum(e["event"] == "grow" for e in c.events()),
            "growths",
        )
        return s["state"] == "finished" and is_same(s, n), s


assert trial("21MiB")[0], "the control did not finish"
is_right, s = trial(None)
verdict(is_right, f"a network that needs a backlog of 20 MiB is {s['state']} on 256 MiB")
