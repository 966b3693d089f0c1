"""A job has a standing backlog of 6 MiB on a worker of 256 MiB with a --disk. Another job spills there for a few seconds, and ends.
Right: with the worker nearly empty again, the first job still takes checkpoints. The control has no second job."""

from concurrent.futures import ThreadPoolExecutor
from glob import glob

from _standing import *


def neighbour(counts):
    n, k = Net("big"), len(counts)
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
    return n


def trial(has_neighbour):
    with Cluster() as c:
        checkpoints = lambda: set(glob(f"{c.store}/objects/jobs/j-*/checkpoints/*"))
        c.worker("256MiB", disk=True)
        c.submit(standing(100, 36000), "--workers", 1)
        until(checkpoints, 30, "checkpoint")
        time.sleep(3)
        if has_neighbour:
            c.submit(neighbour([250] + [15] * 14), "--workers", 1)
            assert c.wait("big", timeout=120)["state"] in STOPPED, "the second job did not end"
        time.sleep(2)
        before, end = checkpoints(), time.time() + 40
        while not (is_new := bool(checkpoints() - before)) and time.time() < end:
            time.sleep(0.2)
        s = c.status()
        print(f"neighbour: {has_neighbour} -> new checkpoint: {is_new}, {s['state']}, spill: {s['spill']}")
        return is_new


with ThreadPoolExecutor() as pool:
    control, is_right = pool.map(trial, (False, True))
assert control, "the control took no checkpoint"
verdict(
    is_right, f"in the 40 s after the other job ended, the job took {'a' if is_right else 'no'} checkpoint"
)
