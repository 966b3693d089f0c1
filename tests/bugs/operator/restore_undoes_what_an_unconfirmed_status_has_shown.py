"""`status` shows more bytes as durable, with keys that can only read, and no mark of the feeder's has got through. That is killed, and etcd's
snapshot is put back. Right: commands refuse the older log."""

import subprocess

from _operators import *

STORE = "s3://kahn/array"

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.env["AWS_ENDPOINT_URL"] = proxy.url
    site.kahn(STORE, "init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.kahn(STORE, "submit", site.network("night", processes, [("sky", "out")]))
    etcd.save()
    proxy.rule = lambda method, path: method == "PUT" and "/marks/" in path and (403, "AccessDenied")
    feeder = site.start(KAHN, "feed", "--store", STORE, "night", "sky", stdin=subprocess.PIPE, bufsize=0)
    feeder.stdin.write(bytes(8))
    durable = lambda: site.status(STORE, "night")["live_sources"].get("sky", {}).get("durable")
    until(lambda: durable() == 8, 30, "the bytes are durable")
    site.kill(feeder)
    proxy.rule = lambda *_: None
    etcd.restore()
    is_unnoticed = site.kahn(STORE, "status", "night", check=False).returncode == 0
verdict(is_unnoticed and "8 durable bytes are gone, unnoticed", "the loss was noticed")
