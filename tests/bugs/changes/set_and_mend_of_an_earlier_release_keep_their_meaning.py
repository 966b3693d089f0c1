"""The release before takes `set 'scale_*' mul=3`, and then a mend that adds `scale_1` with `mul = 7`, which it gives 3 too. After the upgrade
the job is mended again. Right: each process goes on with the factor that it had. $OLD is the binary of df82f81."""

import os

import _changes
import numpy as np
from _changes import Cluster, conclude, network, values

NEW, TOKENS = _changes.KAHN, 10**6


def job(factors):
    processes = {"src": {"kind": "count", "tokens": TOKENS, "rate": 1000}, "split": {"kind": "fork"}}
    channels = ["src>split"]
    for n, factor in enumerate(factors):
        processes |= {f"scale_{n}": {"kind": "map", "mul": factor}, f"out_{n}": {"kind": "sink"}}
        channels += [f"split.{n}>scale_{n}", f"scale_{n}>out_{n}"]
    return network("job", processes, channels)


def steps(cluster, sink):
    return np.diff(values(cluster.cat("job", sink)).astype(np.int64))


_changes.KAHN = os.environ["OLD"]
with Cluster(1) as cluster:
    cluster.submit(job([1]))
    cluster.until(lambda: cluster.saved("job", "out_0") > 800)
    cluster.run("set", "job", "scale_*", "mul=3")
    cluster.submit(job([1, 7]), "--mend")
    cluster.until(lambda: list(steps(cluster, "out_1")[-2:]) == [3, 3])
    cluster.kill_workers()
    before = len(steps(cluster, "out_1"))

    _changes.KAHN = NEW
    cluster.run("init")
    cluster.start_worker()
    cluster.until(lambda: len(steps(cluster, "out_1")) > before + 500)
    cluster.submit(job([1, 7, 11]), "--mend")
    cluster.until(lambda: cluster.saved("job", "out_2") > 8000)
    cluster.run("stop", "job")
    found = [set(steps(cluster, "out_1")[before:].tolist()), set(steps(cluster, "out_2").tolist())]
conclude([f"the added processes have the factors {found}"] * (found != [{3}, {11}]), "each kept its factor")
