"""A put of a job's output is held up on its way to the bucket until the job has been cancelled and removed.
Right: nothing of the job stays in the bucket."""

import contextlib

from _operators import *

with Site() as site:
    store, etcd, minio = "s3://kahn/array", Etcd(site).start(), Minio(site).start()
    is_held, may_go = threading.Event(), threading.Event()

    def rule(method, path):
        if method == "PUT" and "/output/" in path:
            is_held.set()
            may_go.wait()

    site.env["AWS_ENDPOINT_URL"] = S3Proxy(minio, rule).url
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
    workers = site.workers(store, 1)
    assert is_held.wait(60), "nothing is put"
    site.kahn(store, "cancel", "night")
    site.kahn(store, "rm", "night")
    may_go.set()
    time.sleep(15)
    left = minio.keys("array/objects/jobs")

    # Again, with the put's sender and the leader gone by the time that it arrives.
    is_held.clear(), may_go.clear()
    site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
    assert is_held.wait(60), "nothing is put"
    site.kill(*workers)
    site.kahn(store, "cancel", "night")
    site.kahn(store, "rm", "night")
    may_go.set()
    until(lambda: minio.keys("array/objects/jobs"), 30, "the put arrives")
    site.workers(store, 1)
    with contextlib.suppress(TimeoutError):
        until(lambda: not minio.keys("array/objects/jobs"), 40, "it is deleted")
    left += minio.keys("array/objects/jobs")
verdict(left and f"{left[0]} is left", "nothing is left")
