"""A proxy sends the requests for a job's output to a copy of the bucket, and all others to the original. kahn sees the same if the
bucket is swapped there and back twice within a put, or once for a copy that has the newest mark.

Right: the job's one token is in the original when it has finished, or it does not finish. With --control nothing is swapped."""

import sys
import threading

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true

with Site() as site:
    etcd, copy, original = Etcd(site).start(), Minio(site, "copy").start(), Minio(site).start()
    route = threading.local()

    def choose(_, path):
        route.port = (copy if "/output/" in path and "--control" not in sys.argv else original).port

    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", S3Proxy(route, choose).url
    site.call("init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count", "tokens": 1}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["n>out"])))
    site.launch_worker()
    site.await_workers(1)
    is_saved = comes_true(lambda: site.saved("night"), 50)
    verdict(
        is_saved
        and not any("/output/" in key for key in original.keys("array/objects/jobs/"))
        and "the token is shown as saved, and its object is gone",
        "no saved output is gone",
    )
