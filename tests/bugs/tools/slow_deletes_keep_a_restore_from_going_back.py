"""A backup is taken. Then the wrong input is fed and its stream ended, while the bucket takes some seconds over its deletes.
To undo that, the whole prefix and the snapshot of the backup are put back.

docs/backups.md: "To go back in time, put back the snapshot and the whole directory or prefix of one backup".
Right: the source is empty and open again. A failed delete can leave the same objects, so `init` may first ask, and change
nothing. With --control no delete is slow."""

import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

is_copied = threading.Event()


def slow_deletes(method, path):
    """They take until the log's copy is put, and 5 s at most."""
    if method == "PUT" and "/marks/copies/" in path:
        is_copied.set()
    elif method == "DELETE" or path.endswith("?delete"):
        is_copied.wait(5)


with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", proxy.url
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    etcd.save()
    backup, marks = (
        {key: minio.call("GET", key)[1] for key in minio.keys("array/")},
        minio.keys("array/marks/0"),
    )

    if "--control" not in sys.argv:
        proxy.rule = slow_deletes
    site.call("feed", "night", "sky", input=b"mistake\n")
    until(lambda: not set(marks) & set(minio.keys("array/marks/0")), 30, "the backup's marks are deleted")
    proxy.rule = lambda *_: None

    for key, body in backup.items():
        assert minio.call("PUT", key, body=body)[0] == 200
    etcd.restore()
    contents = lambda: {key: minio.call("GET", key)[1] for key in minio.keys("array/")}
    before = contents()
    init = site.call("init", "--restored", "--take-over", check=False)
    print(init.said)
    if init.returncode:
        assert "--go-back" in init.said and contents() == before
        site.call("init", "--restored", "--take-over", "--go-back")
    source = site.status("night")["live_sources"]["sky"]
    verdict(
        (source["durable"] or source["ended"])
        and f"the input that followed the backup is still there: {source}",
        "the source is as the backup has it",
    )
