"""`status` shows more bytes as durable, with keys that can only read, and no mark of the feeder's has got through. A restore of etcd
could lose them unnoticed. Right: they are not acknowledged, and `status` says `confirmed: false`, but only while the mark is lacking."""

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
    proxy.rule = lambda method, path: method == "PUT" and "/marks/" in path and (403, "AccessDenied")
    confirmed = lambda: site.status(STORE, "night")["confirmed"]
    assert confirmed(), "what has a mark needs no note"
    words = KAHN, "feed", "--store", STORE, "night", "sky", "--acks"
    feeder = site.start(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    feeder.stdin.write(bytes(8))
    durable = lambda: site.status(STORE, "night")["live_sources"].get("sky", {}).get("durable")
    until(lambda: durable() == 8, 30, "the bytes are durable")
    is_confirmed = confirmed()
    site.kill(feeder)
    assert b"8" not in feeder.stdout.read().split(), "the bytes were acknowledged"
    proxy.rule = lambda *_: None
    until(confirmed, 30, "a reader with rights leaves a note")
verdict(is_confirmed and "8 bytes that have no mark are called confirmed", "they were shown as unconfirmed")
