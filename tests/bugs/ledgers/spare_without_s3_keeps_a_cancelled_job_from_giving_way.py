"""A job is cancelled, and a night reads the same antennas. An idle spare, which logs the gaps, is cut off from S3.
All other workers, and all other links, are well.

Right: the cancelled job's later samples give way, and the night has every frame. Control: the spare is not cut off.
"""

from _harness.etcd import Etcd
from _harness.link import Link
from _harness.minio import Minio
from antennas._nights import *

SECONDS, STATIONS, SPARE = 36, range(4), 3

with Cluster(4, "12MiB") as cluster:
    etcd, minio = Etcd(cluster).start(), Minio(cluster).start()
    cluster.store, link = "s3://kahn/night", Link(minio.port)
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.start(SPARE, env={"AWS_ENDPOINT_URL": link.url})
    cluster.await_workers(4)
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
    start = int(time.time()) + 3
    cluster.send(routes, start)
    cluster.submit("old", STATIONS, start, None, "--workers", 3)
    cluster.submit("night", STATIONS, start, SECONDS, "--workers", 3)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")
    if not IS_CONTROL:
        link.refuses = lambda head: True

    sleep_until(start + SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    zeros, _ = cluster.judge("night", 0, start)
    print(*[line[:300] for line in cluster.log(SPARE).splitlines() if "stopped jobs" in line][:1])
    verdict(zeros and f"the night is zeros at {spans(zeros)}", "the night has every frame")
