"""A proxy sends one put of a job's output to an older copy of the bucket, as a swap there and back would. Right: the job's
one token is in the newest when it has finished. In the control, every request goes there."""

from _operators import *

STORE = "s3://kahn/array"


class Route(threading.local):
    """Where the request of this thread goes."""

    port = 0


def is_lost(swaps):
    with Site() as site:
        etcd, older, newest, route = (
            Etcd(site).start(),
            Minio(site, "older").start(),
            Minio(site).start(),
            Route(),
        )

        def choose(method, path):
            is_swapped = method == "PUT" and "/output/" in path and swaps.acquire(blocking=False)
            route.port = (older if is_swapped else newest).port

        site.env["AWS_ENDPOINT_URL"] = S3Proxy(route, choose).url
        site.kahn(STORE, "init", "--etcd", etcd.url)
        for key in newest.keys("array/"):
            older.call("PUT", key, body=newest.call("GET", key)[1])
        processes = {"sky": {"kind": "count", "tokens": 1}, "out": {"kind": "sink"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("sky", "out")]))
        site.workers(STORE, 1)
        site.kahn(STORE, "wait", "night", timeout=300)
        assert site.saved(STORE, "night") == 8
        # `cat` would wait two minutes for the object.
        return not any("/output/" in key for key in newest.keys("array/objects/jobs/"))


assert not is_lost(threading.Semaphore(0)), "the control fails"
verdict(
    is_lost(threading.Semaphore(1)) and "the job has finished, and its output is gone", "its output is there"
)
