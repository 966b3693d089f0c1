"""After etcd's snapshot, input is fed while a gateway answers 404 to every delete. Then only etcd is lost, and is restored. The
store has just what a backup that was copied over it would leave.

docs/backups.md: "The copy has all that a command or `feed --acks` has acknowledged". Right: the input is still there. `init` may
first ask. With --control the deletes work, and it must not ask."""

import sys

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    etcd, proxy = Etcd(site).start(), S3Proxy(Minio(site).start(), lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", proxy.url
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    etcd.save()

    if "--control" not in sys.argv:
        proxy.rule = lambda method, _: method in ("DELETE", "POST") and (404, "NotFound")
    site.call("feed", "night", "sky", input=b"the sky!")
    proxy.rule = lambda *_: None

    etcd.restore()
    init = site.call("init", "--restored", "--take-over", check="--control" in sys.argv)
    print(init.said)
    if init.returncode:
        assert "--catch-up" in init.said
        site.call("init", "--restored", "--take-over", "--catch-up")
    source = site.status("night")["live_sources"]["sky"]
    verdict(source["durable"] != 8 and f"the acknowledged input is gone: {source}", "the input is there")
