"""A proxy leads to an older copy of the bucket for a few seconds, with no call failing and no connection breaking.
In the last trial, the change comes just as a mark is put.
Right: all output that counts as saved is in the original."""

from types import SimpleNamespace

from _operators import *

STORE = "s3://kahn/array"


def trial(is_at_a_mark=False):
    with Site() as site:
        etcd, original, older = Etcd(site).start(), Minio(site).start(), Minio(site, "older")
        target = SimpleNamespace(port=original.port)
        proxy = S3Proxy(target, lambda *_: None)
        site.env["AWS_ENDPOINT_URL"] = proxy.url
        site.kahn(STORE, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count", "rate": 1000}, "out": {"kind": "sink"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("n", "out")]))
        site.kill(original.child)
        site.run("cp", "-a", f"{original.data}/.", older.data)
        older.start(), original.start()
        site.env["AWS_ENDPOINT_URL"] = proxy.url

        site.workers(STORE, 1)
        until(lambda: site.saved(STORE, "night") > 40_000, 60, "some is saved", 0.5)

        def swap(method, path):
            if method == "PUT" and re.search(r"/array/marks/\d+$", path):
                proxy.rule, target.port = lambda *_: None, older.port

        if is_at_a_mark:
            proxy.rule = swap
            until(lambda: target.port == older.port, 60, "a mark is put")
        target.port = older.port
        time.sleep(4)
        target.port = original.port
        site.kahn(STORE, "cancel", "night")
        return site.kahn(STORE, "cat", "night", "out", check=False, timeout=15).returncode != 0


verdict(
    any(map(trial, [False, False, False, True])) and "saved output is on the older copy alone",
    "all is in the original",
)
