"""A gateway passes a put of a mark on late, as in `late_put_of_a_mark_makes_a_restore_give_up_input`. It has also failed every delete
of the log's copies. Only etcd is lost, and is restored.

Right: acknowledged input is still there. `init` may first ask. With --control the put is passed on before the input comes."""

import re
import sys
import threading

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

held, is_released = [], threading.Event()


def misbehave(method, path):
    if method == "PUT" and re.search(r"/array/marks/\d+$", path) and not held:
        held.append(path.removeprefix("/kahn/"))
        is_released.wait()
    is_delete = method == "POST" or (method == "DELETE" and "/copies/" in path)
    return is_delete and (404, "NotFound")


def release():
    is_released.set()
    until(lambda: held[0] in minio.keys("array/marks/"), 20, "the put lands")


with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", proxy.url
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    proxy.rule = misbehave
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    etcd.save()

    if "--control" in sys.argv:
        release()
    for offset in 0, 8, 16:
        fed = site.call(
            "feed", "night", "sky", "--acks", "--keep-open", "--offset", offset, input=b"the sky!"
        )
    assert fed.stdout.split()[-1] == b"24"
    if "--control" not in sys.argv:
        release()

    proxy.rule = lambda *_: None
    etcd.restore()
    init = site.call("init", "--restored", "--take-over", check=False)
    print(init.said)
    if init.returncode:
        assert "--catch-up" in init.said
        site.call("init", "--restored", "--take-over", "--catch-up")
    source = site.status("night")["live_sources"]["sky"]
    verdict(source["durable"] != 24 and f"the acknowledged input is gone: {source}", "the input is there")
