"""A worker stays under `--memory` while it catches up with the journals of as many live sources as it admits.

The control has 60 sources, with as much input in all.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from _core import KAHN, Cluster, Net, verdict

CAP, INPUT = 64 << 20, 150_000_000


def peak(sources):
    n = Net()
    n.chain(n.p("join", "zip", counts=[4096] * sources), n.p("out", "sink"))
    for number in range(sources):
        n.c(n.p(f"in{number}", "live"), f"join.{number}")
    data = os.urandom(INPUT // sources)
    with Cluster() as cluster, ThreadPoolExecutor(4) as pool:

        def feed(number):
            subprocess.run(
                [KAHN, "feed", "j", f"in{number}", "--store", cluster.store], input=data, check=True
            )

        assert cluster.submit(n).returncode == 0
        list(pool.map(feed, range(sources)))
        cluster.worker(CAP)
        state, (most,) = cluster.wait(timeout=60)["state"], cluster.peaks()
    print(f"{sources} sources: {state}, with a peak of {most / 2**20:.1f} MiB")
    return most


assert peak(60) <= CAP, "the control failed"
most = peak(150)
verdict(most <= CAP, f"a worker of 64 MiB had {most / 2**20:.1f} MiB resident")
