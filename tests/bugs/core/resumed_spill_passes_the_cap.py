"""A job spills two delay lines on a worker of 64 MiB, and is cancelled and resumed now and then. The worker's resident size
passes `--memory` by 3 to 6%. Right: it stays within 1.5% of it.
It doesn't every time, so three such workers are tried at once. The control leaves the job alone."""

import time
from concurrent.futures import ThreadPoolExecutor

import _delays
from _core import Cluster, verdict
from _delays import delay_lines, goes_on, require

CAP = 64 << 20
LIMIT = 1.015 * CAP
_delays.SIZE = 16 << 10


def peak(seconds, resumes):
    with Cluster() as cluster:
        cluster.worker(CAP, disk=True)
        cluster.submit(net := delay_lines(2, 96 << 20))
        require(*goes_on(cluster, 30))
        end, pause = time.time() + seconds, 0
        while time.time() < end and cluster.peaks()[0] <= LIMIT:
            goes_on(cluster, 20)
            time.sleep(2)
            if resumes:
                cluster.kahn("cancel", "j")
                time.sleep(pause := 1 - pause)
                cluster.submit(net)
        print(story := f"a worker of 64 MiB came to {cluster.peaks()[0] / 2**20:.1f} MiB")
        return cluster.peaks()[0] <= LIMIT, story


require(*peak(15, False))
with ThreadPoolExecutor() as pool:
    verdict(*min(pool.map(peak, [70] * 3, [True] * 3)))
