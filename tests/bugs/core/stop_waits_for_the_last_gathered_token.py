"""`stop` ends the generators just after the last live token that a gather or a merge has passed on is used, and not before.

An unpaced generator fills the queue behind that token. The live values are odd, and the generator's are even.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from _core import KAHN, Cluster, Net, verdict

FED, MOST_ROUNDS = 200, 3000


def rounds(kind):
    n = Net(kind)
    n.chain(n.p("input", "live"), n.p("both", kind), n.p("pair", "zip"), n.p("out", "sink"))
    n.c(n.p("filler", "count", step=2), "both.1")
    n.c(n.p("clock", "count", rate=40), "pair.1")
    assert cluster.submit(n).returncode == 0
    feed = [KAHN, "feed", kind, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=np.arange(1, 2 * FED, 2, dtype=np.uint64).tobytes(), check=True)
    assert cluster.kahn("stop", kind, timeout=300).returncode == 0
    return cluster.wait(kind)["sinks"]["out"]["saved_bytes"] // 8


with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.worker()
    gathered, merged = pool.map(rounds, ["gather", "merge"])
verdict(
    2 * FED - 1 <= gathered < MOST_ROUNDS and 2 * FED <= merged < MOST_ROUNDS,
    f"{FED} live tokens gave {gathered} rounds through a gather, and {merged} through a merge",
)
