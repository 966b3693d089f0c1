"""The store refuses puts for 8 s, and then takes a job's output. Before it has a fresh checkpoint, all workers are killed. They come
back on a crowded machine; with --control on an idle one. Right: the job saves again within 15 s of their return."""

import re
import sys
import time
from contextlib import nullcontext

from _core import Cluster, verdict
from _crowded import crowded, round_trips

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.processes import end
from _harness.s3_proxy import S3Proxy
from _harness.waits import comes_true, until

phase, begun = "up", set()


def refusal(method, path):
    checkpoint = re.search(r"/checkpoints/\d+-\d+", path)
    if phase == "down" and checkpoint:
        begun.add(checkpoint[0])
    is_fresh = phase == "back" and checkpoint and checkpoint[0] not in begun
    return method == "PUT" and (phase == "down" or is_fresh) and (503, "SlowDown")


with Cluster() as cluster:
    cluster.store = "s3://kahn/store"
    cluster.env["AWS_ENDPOINT_URL"] = S3Proxy(Minio(cluster).start(), refusal).url
    cluster.call("init", "--etcd", f"http://127.0.0.1:{Etcd(cluster).start().port}")
    workers = [cluster.worker(), cluster.worker()]
    assert cluster.submit(round_trips(200, 1), "--workers", 2, "--no-balancing").returncode == 0
    until(lambda: cluster.saved("j"), 60, "the job saves")
    phase = "down"
    time.sleep(8)
    goal, phase = cluster.saved("j") + 8 * 1400, "back"
    # Output that waits for a fresh checkpoint would be a fix.
    comes_true(lambda: cluster.saved("j") > goal, 15)
    end(*workers)
    phase = "up"
    time.sleep(1)
    saved, workers = cluster.saved("j"), [cluster.worker(), cluster.worker()]
    cluster.await_workers(2)
    with nullcontext() if "--control" in sys.argv else crowded(workers):
        is_right = comes_true(lambda: cluster.saved("j") > saved, 15)
verdict(is_right, "it saved again" if is_right else "it saved nothing for 15 s")
