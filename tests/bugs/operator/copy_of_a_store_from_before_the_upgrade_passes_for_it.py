"""etcd knows no address of a store that an earlier release made, as here once they are deleted. The first writer is started on a copy of
MinIO's drive.
Right: as docs/backups.md says, a copy never changes the original."""

import json

from _operators import Etcd, Minio, Site, verdict

STORE = "s3://kahn/array"

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    site.kahn(STORE, "init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count", "tokens": 10}, "out": {"kind": "sink"}}
    site.kahn(STORE, "submit", site.network("monday", processes, [("n", "out")]))
    cluster = json.loads(minio.call("GET", "array/kahn-store.json")[1])["cluster"]
    assert etcd.ctl("del", "--prefix", f"kahn/{cluster}/gateways/").stdout.strip() == b"1"
    site.kill(minio.child)
    copy = Minio(site, "copy")
    site.run("cp", "-aT", minio.data, copy.data)
    copy.start()
    minio.start()
    network = site.network("tuesday", processes, [("n", "out")])
    refused = site.kahn(STORE, "submit", network, check=False, env={"AWS_ENDPOINT_URL": copy.url})
    assert refused.returncode == 2 and "kahn init" in refused.said, refused
    site.kahn(STORE, "init")
    original = site.kahn(STORE, "submit", site.network("friday", processes, [("n", "out")]), check=False)
    verdict(
        original.returncode and f"the original is refused: {original.said[-250:]}", "the original goes on"
    )
