"""A worker stays under `--memory` however often a wide stage's settings are changed.

Outside lockstep, each `set` logs a position for each process, and every worker keeps them all.
"""

from concurrent.futures import ThreadPoolExecutor

from _core import Cluster, Net, verdict

CAP, WIDTH, SETS, AT_ONCE = 64 << 20, 1500, 400, 4

n = Net()
n.chain(n.p("clock", "count", rate=1), n.p("split", "fork"))
n.chain(n.p("sum", "zip"), n.p("out", "sink"))
for i in range(WIDTH):
    n.chain(f"split.{i}", n.p(f"scale_{i}", "add"), f"sum.{i}")
with Cluster() as cluster, ThreadPoolExecutor(AT_ONCE) as pool:
    cluster.worker(CAP)
    cluster.worker(CAP)
    assert cluster.submit(n, "--workers", 2).returncode == 0
    made, peaks = 0, []
    for first in range(0, SETS, AT_ONCE):
        amounts = range(first, first + AT_ONCE)
        results = pool.map(lambda i: cluster.kahn("set", "j", "scale_*", f"amount={i}", timeout=600), amounts)
        made += sum(result.returncode == 0 for result in results)
        peaks.append(max(cluster.peaks()))
        if peaks[-1] > CAP:
            break
assert made, "no set was made"
print(f"{made} sets took the peak from {peaks[0] >> 10} to {peaks[-1] >> 10} KiB")
verdict(peaks[-1] <= CAP, f"a worker of {CAP >> 10} KiB has taken {peaks[-1] >> 10} KiB")
