"""One queue spills a backlog of 250 MiB in 1 MiB tokens, and then 14 more must each hold 15 tokens, on a worker of 256 MiB with
a roomy --disk. The job must finish, as it does with 4 such queues: out of memory is only for a full disk."""

from _core import *


def trial(counts):
    n, k = Net(), len(counts)
    n.p("numbers", "count", tokens=sum(counts) + 1, size=1 << 20)
    n.p("deal", "deal", counts=counts + [1])
    n.p("join", "gather", counts=[1] + counts)
    n.p("sum", "zip")
    n.p("out", "sink")
    n.chain("numbers", "deal")
    n.chain("join", "sum", "out")
    n.c(f"deal.{k}", "join.0")
    for i in range(k):
        n.c(f"deal.{i}", f"join.{i + 1}")
    with Cluster() as c:
        assert shutil.disk_usage(c.dir).free > 4 << 30, "this needs 4 GiB of free disk"
        c.worker("256MiB", disk=True)
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=120)
        print(counts, "->", s["state"], *(e["advice"] for e in c.events() if e["event"] == "out_of_memory"))
        return s["state"] == "finished" and is_same(s, n), s


assert trial([250] + [55] * 4)[0], "the control did not finish"
is_right, s = trial([250] + [15] * 14)
verdict(is_right, f"with gigabytes free on its disk, the job is {s['state']}: {s['cause']}")
