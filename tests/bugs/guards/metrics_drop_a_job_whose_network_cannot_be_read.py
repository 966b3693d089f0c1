"""`kahn watch` is running when S3 begins to refuse its key, as after a change of keys; etcd and the workers still answer it. A new job then stalls.
Right: the metrics show trouble: a verdict for the job that is not `healthy`, or `kahn_store_up` 0, or no answer. Otherwise no alert can fire.
The control leaves the server its key."""

import time

from _health import CONTROL, Cluster, conclude, slow, until

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.s3_proxy import S3Proxy


class OnBucket(Cluster):
    def __enter__(self):
        self.workers, self.store = {}, "s3://kahn/array"
        etcd, self.minio = Etcd(self).start(), Minio(self).start()
        self.call("init", "--etcd", etcd.url)
        return self


with OnBucket() as c:
    refusal = []
    proxy = S3Proxy(c.minio, lambda method, path: refusal and refusal[0])
    c.worker("--allow-programs", threads=2)
    c.watch(env={"AWS_ENDPOINT_URL": proxy.url})
    c.metrics()
    refusal += [(403, "InvalidAccessKeyId")] * (not CONTROL)
    clock, sink = {"kind": "count", "rate": 10}, {"kind": "sink"}
    processes = {"clock": clock, "hung": slow(1000), "stuck": sink, "other": clock, "out": sink}
    c.submit("night", processes, ["clock>hung", "hung>stuck", "other>out"])
    until(lambda: c.status("night")["verdict"]["health"] == "stalled", 30, "stall")
    quiet = 0
    for _ in range(5):
        try:
            raised = {name: value for name, value in c.metrics().items() if value and "worker" not in name}
        except OSError:
            raised = {}
        told = [name for name in raised if name.startswith("kahn_job_verdict") and "healthy" not in name]
        quiet += "kahn_store_up" in raised and not told
        print(told or raised)
        time.sleep(2)
conclude(
    quiet,
    f"{quiet} of 5 scrapes have no verdict for a stalled job, and say that it runs and that the store and the leader are up",
    "the metrics show trouble",
)
