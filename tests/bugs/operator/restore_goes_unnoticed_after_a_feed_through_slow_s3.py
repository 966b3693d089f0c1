"""With no worker up, input is fed while each call to S3 takes 1.2 s. `feed` gives the store's mark only a second, and exits 0 without it, and
nothing makes up for that. So when etcd is later restored from a snapshot that was taken long before the feed, nothing notices.
Right: as docs/backups.md says, every command refuses a log that is older than the objects, unless the snapshot is of the last 3 s."""

import json
import sys
import time

from _operators import Etcd, Minio, S3Proxy, Site, verdict

STORE = "s3://kahn/array"


def trial(delay):
    with Site() as site:
        etcd, minio = Etcd(site).start(), Minio(site).start()
        site.kahn(STORE, "init", "--etcd", etcd.url)
        processes = {"in": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("in", "out")]))
        slow = {"AWS_ENDPOINT_URL": S3Proxy(minio, lambda *_: time.sleep(delay)).url}
        site.kahn(STORE, "feed", "night", "in", "--keep-open", input=bytes(8), env=slow)
        time.sleep(5)
        etcd.save()
        time.sleep(5)
        site.kahn(STORE, "feed", "night", "in", "--keep-open", "--offset", 8, input=bytes(8000), env=slow)
        time.sleep(5)
        etcd.restore()
        status = site.kahn(STORE, "status", "night", "--json", check=False)
        if status.returncode == 0:
            durable = json.loads(status.stdout)["live_sources"]["in"]["durable"]
            return (
                f"after the restore `status` exits 0, with {durable} of the 8008 bytes that were acknowledged"
            )


if failure := trial(0):
    print(f"the control has failed: {failure}")
    sys.exit(2)
verdict(trial(1.2), "the older log was refused")
