"""The run that takes a cancelled job to a stand for a mend must break artificial deadlocks, as any run does.

The job has a delay line whose sink seldom saves, and the mend changes another pipeline. The control's delay is short.
"""

import json
import subprocess
import time

from _core import Cluster, Net, verdict

TRIES, PATIENCE = 4, 25


def network(delay, amount):
    n = Net()
    n.p("numbers", "count", rate=50, size=1 << 18, group="a")
    n.p("split", "fork", group="a")
    n.p("later", "slice", skip=delay, group="b")
    n.p("pair", "zip", group="a")
    n.p("sum", "zip", counts=[100_000])
    n.chain("numbers", "split", "later", "pair", "sum", n.p("sums", "sink"))
    n.c("split.1", "pair.1")
    n.chain(n.p("clock", "count", rate=200), n.p("shift", "add", amount=amount), n.p("out", "sink"))
    return n


def is_mended(name, delay):
    with Cluster() as cluster:
        cluster.worker("64MiB", disk=True)
        cluster.worker("64MiB", disk=True)
        assert cluster.submit(network(delay, 0), "--workers", 2).returncode == 0
        for amount in range(1, TRIES + 1):
            time.sleep(2.5)
            cluster.kahn("cancel", "j")
            path = f"{cluster.dir}/mended.json"
            with open(path, "w") as file:
                json.dump(network(delay, amount).d, file)
            try:
                mend = cluster.kahn("submit", path, "--mend", timeout=PATIENCE)
            except subprocess.TimeoutExpired:
                print(f"{name}: mend {amount} hangs\n{cluster.kahn('why', 'j', 'split').stdout}")
                return False
            assert mend.returncode == 0, mend.stderr
    print(f"{name}: {TRIES} mends are made")
    return True


assert is_mended("control", 5), "the control failed"
is_right = is_mended("trial", 100)
verdict(is_right, "every mend is made" if is_right else f"a mend has waited {PATIENCE} s on a full queue")
