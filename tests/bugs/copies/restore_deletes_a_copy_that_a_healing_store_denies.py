"""Input is acknowledged, and etcd is lost. During `init --restored --take-over` the bucket lists the log's copies, but for 5 s says
that they are missing, as a healing MinIO does. No byte of the store is damaged.

docs/backups.md: "The copy has all that a command or `feed --acks` has acknowledged". Right: the input is there. `init` may first
refuse. With --control nothing is denied. With --empty no snapshot is put back."""

import shutil
import sys
import time

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.processes import end
from _harness.s3_proxy import S3Proxy
from _harness.site import Site
from _harness.verdicts import verdict

denied = {}


def heal(method, path):
    if method == "GET" and path.removeprefix("/kahn/") in copies:
        return time.monotonic() - denied.setdefault(path, time.monotonic()) < 5 and (404, "NoSuchKey")


with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", proxy.url
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    etcd.save()
    fed = site.call("feed", "night", "sky", "--acks", "--keep-open", input=b"the sky!")
    assert fed.stdout.split()[-1] == b"8"

    if "--empty" in sys.argv:
        end(etcd.child)
        shutil.rmtree(etcd.data)
        etcd.start()
    else:
        etcd.restore()
    copies = minio.keys("array/objects/marks/copies/")
    if "--control" not in sys.argv:
        proxy.rule = heal
    init = site.call("init", "--restored", "--take-over", check=False)
    left = set(copies) & set(minio.keys("array/"))
    print(f"init exits {init.returncode}: {init.said}; {len(left)} of {len(copies)} copies are left")
    proxy.rule = lambda *_: None
    if init.returncode:
        site.call("init", "--restored", "--take-over", "--catch-up")
    if (status := site.call("status", "night", check=False)).returncode:
        verdict(f"the job is gone: {status.said}", "")
    source = site.status("night")["live_sources"]["sky"]
    verdict(source["durable"] != 8 and f"the acknowledged input is gone: {source}", "the input is there")
