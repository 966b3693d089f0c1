"""Four like branches need a few tokens each, and then fill all that they are lent. They cannot drain until a backlog of half
the worker's memory has been read. Right: the job finishes, after one restart that takes the loans back."""

from _core import *

BRANCHES, LAG = 4, 2048
n = Net()
n.p("join", "zip")
n.p("out", "sink")
n.chain("join", "out")
for name, size, tokens, skip, pace in [("large", 65536, LAG + 10, LAG, {"rate": LAG // 8})] + [
    (f"like{i}", 262144, 300, 12, {}) for i in range(BRANCHES)
]:
    n.p(name, "count", tokens=tokens, size=size, **pace)
    n.p(f"{name}_split", "fork")
    n.p(f"{name}_late", "slice", skip=skip, take=1)
    n.p(f"{name}_pair", "gather", counts=[1, tokens])
    n.chain(name, f"{name}_split", f"{name}_late", f"{name}_pair")
    n.c(f"{name}_split.1", f"{name}_pair.1")
n.c("large_pair", "join.0")
for i in range(BRANCHES):
    n.c(f"like{i}_pair", f"join.{i + 1}")

# On a slow machine the large backlog may come before the loans are filled. That must finish too, but shows nothing.
for _ in range(6):
    with Cluster() as c:
        c.call("init")
        c.worker("256MiB")
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=120)
        restarts = [e for e in c.events() if e["event"] == "recovery"]
    is_right = s["state"] == "finished" and is_same(s, n)
    if restarts or not is_right:
        break
assert restarts or not is_right, "the loans were never in the way"
verdict(is_right, f"the job is {s['state']} after {len(restarts)} restarts")
