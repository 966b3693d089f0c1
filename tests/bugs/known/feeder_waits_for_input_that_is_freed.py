"""A feeder resumes, and compares its bytes with the journal's. The store withholds that object from it, as MinIO does while a dead
server's lock lasts; with --control it does not. The job then uses those bytes, and frees them. Right: the feeder goes on within 5 s."""

import sys
import time

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import KAHN, Site
from _harness.verdicts import conclude
from _harness.waits import comes_true, until

OLD, NEW = bytes(1 << 20), bytes(8)

with Site() as site:
    site.store, minio, asked = "s3://kahn/store", Minio(site).start(), []
    site.call("init", "--etcd", f"http://127.0.0.1:{Etcd(site).start().port}")
    processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("j", processes, ["in>out"])))
    site.call("feed", "j", "in", "--keep-open", input=OLD)

    def withhold(method, path):
        if method == "GET" and "/journal/lane-" in path:
            asked.append(path)
            time.sleep(0 if "--control" in sys.argv else 60)

    env = {"AWS_ENDPOINT_URL": S3Proxy(minio, withhold).url}
    (file := site.dir / "input").write_bytes(OLD + NEW)
    feeder = site.launch(KAHN, "feed", "j", "in", "--keep-open", stdin=file.open("rb"), env=env)
    until(lambda: asked, 30, "the feeder compares")
    site.launch_worker()
    until(lambda: site.status("j")["live_sources"]["in"]["trimmed"] >= len(OLD), 60, "the input is freed")
    is_on = comes_true(lambda: feeder.poll() == 0, 5)
conclude(not is_on, "the feeder still waits, 5 s after those bytes were freed", "the feeder went on")
