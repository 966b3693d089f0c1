"""`cat --follow` reads a paced sink, and the bucket stops answering reads of output, as when the objects' server freezes.
Right: it goes on, since the worker that put those objects still has them. With --control all reads are answered."""

from _operators import *

from _harness.waits import comes_true

STORE, SIZE = "s3://kahn/array", 1024

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.env["AWS_ENDPOINT_URL"] = minio.url
    site.kahn(STORE, "init", "--etcd", etcd.url)
    site.workers(STORE, 3)
    site.await_workers(3, "--store", STORE)
    processes = {
        "n": {"kind": "count", "rate": 5, "size": SIZE, "group": "a"},
        "out": {"kind": "sink", "group": "b"},
    }
    site.kahn(STORE, "submit", site.network("night", processes, [("n", "out")]), "--workers", 2)
    shown = site.dir / "shown"
    words = ("cat", "--store", STORE, "night", "out", "--follow")
    site.start(KAHN, *words, stdout=shown.open("wb"), env={"AWS_ENDPOINT_URL": proxy.url})
    tokens = lambda: shown.stat().st_size // SIZE
    until(lambda: tokens() >= max(10, site.saved(STORE, "night") // SIZE - 2), 60, "it keeps up")
    if "--control" not in sys.argv:
        proxy.rule = lambda method, path: time.sleep(100 * (method == "GET" and "/output/" in path))
    wanted = tokens() + 25
    goes_on = comes_true(lambda: tokens() >= wanted, 30)
    stored = site.kahn(STORE, "cat", "night", "out").stdout
    assert stored[: tokens() * SIZE].startswith(shown.read_bytes()[: wanted * SIZE]), (
        "it has shown other bytes"
    )
    verdict(not goes_on and f"it stands at token {tokens()} of {wanted}", "the follower went on")
