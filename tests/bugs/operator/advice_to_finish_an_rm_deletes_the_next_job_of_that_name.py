"""`kahn rm night` fails half-way, since S3 denies deletes for a while. The next night has the same name, and finishes. `kahn jobs`
then says how to delete what is left of the first, and the operator does just that.
Right: the second night's output is still there. With --control the first `rm` is not disturbed."""

import re

from _ops import *

with Site() as site:
    minio, etcd, store = Minio(site).start(), Etcd(site).start(), "s3://kahn/array"
    denies = threading.Event()
    is_deletion = lambda method, path: (
        method == "DELETE" and "/jobs/" in path or method == "POST" and "delete" in path
    )
    rule = lambda method, path: (
        (403, "AccessDenied") if denies.is_set() and is_deletion(method, path) else None
    )
    site.env["AWS_ENDPOINT_URL"] = S3Proxy(minio, rule).url
    site.kahn(store, "init", "--etcd", etcd.url)

    def night(start):
        processes = {"sky": {"kind": "count", "start": start, "tokens": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "run", site.network("night", processes, ["sky>out"]), "--workers", 1)

    night(0)
    if not CONTROL:
        denies.set()
    # The operator gives up waiting.
    site.kahn(store, "rm", "night", check=False, timeout=5)
    denies.clear()
    night(5000)

    said = site.kahn(store, "jobs").said
    print(said)
    # Advice with a condition after it is not followed.
    for name in re.findall(r"`kahn rm (\S+)` deletes them$", said, re.MULTILINE):
        site.kahn(store, "rm", name, check=False)
    read = site.kahn(store, "cat", "night", "out", check=False)
    verdict(
        read.stdout != counted(1000, start=5000) and f"the advice has deleted the second night: {read.said}",
        "the second night's output is there",
    )
