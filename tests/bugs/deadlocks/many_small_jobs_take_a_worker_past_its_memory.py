"""Jobs of two processes each, a paced `count` and a `sink`, run on one worker of 64 MiB. They fit its budget, and have no backlog.
Their bucket's server is then paused for 10 s, so all have calls under way. With --control there are 20 jobs, and not 250.

Right: the worker's resident size stays under --memory. Jobs may wait instead.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _nets import Cluster, Net

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.verdicts import conclude
from _harness.waits import comes_true

JOBS = 20 if "--control" in sys.argv else 250


def submit(number):
    net = Net(f"job{number}")
    net.add("sink", net.add("count", rate=1))
    cluster.submit(net)


with Cluster() as cluster, ThreadPoolExecutor(4) as pool:
    cluster.store, minio = "s3://kahn/store", Minio(cluster).start()
    cluster.call("init", "--etcd", f"http://127.0.0.1:{Etcd(cluster).start().port}")
    list(pool.map(submit, range(JOBS)))
    cluster.start(1, "64MiB")
    comes_true(lambda: cluster.call("jobs", text=True).stdout.count("running") == JOBS, 60, 1)
    minio.child.send_signal(signal.SIGSTOP)
    time.sleep(10)
    peak = max(cluster.peaks())
seen = f"with {JOBS} jobs, a worker of 64 MiB reached {peak} MiB"
conclude(peak > 64, seen, seen)
