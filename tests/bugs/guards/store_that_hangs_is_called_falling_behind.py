"""A paced job's bucket stops answering its puts, so that nothing is saved.

docs/watching.md: a job that is "paused for over 5 s" is `stopped`, unless its store is only slow.
Right: that is its verdict 7 s into the pause. With --control the bucket refuses the puts instead."""

import time

from _health import CONTROL, conclude, until

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import Site

with Site() as site:
    minio, etcd = Minio(site).start(), Etcd(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.store = "s3://kahn/night"
    site.call("init", "--etcd", etcd.url)
    site.launch_worker(env={"AWS_ENDPOINT_URL": proxy.url})
    processes = {"clock": {"kind": "count", "rate": 10, "size": "64KiB"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["clock>out"])))
    until(lambda: site.saved("night"), 90, "output")

    proxy.rule = lambda method, path: (
        ((403, "AccessDenied") if CONTROL else time.sleep(600))
        if method == "PUT" and "/jobs/" in path
        else None
    )
    until(lambda: site.status("night")["state"] == "paused", 90, "pause")
    time.sleep(7)
    health = site.status("night")["verdict"]["health"]
conclude(health != "stopped", f"7 s into its pause it is `{health}`", "it is `stopped`")
