"""A job is cancelled with a backlog that takes most of each disk, and a night follows. An idle spare, which logs the gaps,
is cut off from S3. All other workers, and all other links, are well.

Right: the backlog moves to the store, and the night has every frame. Control: the spare is not cut off.
"""

from _harness.etcd import Etcd
from _harness.link import Link
from _harness.minio import Minio
from halts._backlogs import *

BACKLOG, SECONDS, SPARE = 18, 20, 3

with Cluster(4, "14MiB") as cluster:
    cluster.flags = [flags + ["--allow-programs"] for flags in cluster.flags]
    etcd, minio = Etcd(cluster).start(), Minio(cluster).start()
    cluster.store, link = "s3://kahn/night", Link(minio.port)
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.start(SPARE, env={"AWS_ENDPOINT_URL": link.url})
    cluster.await_workers(4)
    routes = cluster.map({station: [0, 1, 2] for station in range(4)}, "--lateness", 2)
    start = int(time.time()) + 4
    cluster.send(routes, start)
    cluster.kahn("submit", hanging_job(cluster, "old", [0], start)[0], "--workers", 3)
    sleep_until(start + BACKLOG)
    cluster.kahn("cancel", "old")
    if not IS_CONTROL:
        link.refuses = lambda head: True

    later = start + BACKLOG + 8
    cluster.submit("night", [1], later, SECONDS, "--workers", 3)
    sleep_until(later + SECONDS)
    has_finished = cluster.finishes("night", 30)
    zeros, _ = cluster.judge("night", 1, later)
    print(*[line[:300] for line in cluster.log(SPARE).splitlines() if "stopped jobs" in line][:1])
    verdict(
        zeros and f"the night is zeros at {spans(zeros)}" or not has_finished and "the night stands still",
        "the night has every frame",
    )
