"""MinIO's drive is copied to a second server, whose address is added to AWS_ENDPOINT_URL. A new address needs proof that it has the original,
but in a list with a known one it is asked for none. Calls take turns, so half of the saved output goes to the copy, and the store lacks it.
Right: the copy is refused or passed over, as it is when it is the only address, and all that counts as saved is in the original."""

import struct
import sys

from _operators import Etcd, Minio, Site, verdict

STORE, TOKENS = "s3://kahn/array", 3000


def trial(is_listed):
    with Site() as site:
        etcd, original, copy = Etcd(site).start(), Minio(site).start(), Minio(site, "copy")
        site.kahn(STORE, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count", "tokens": TOKENS, "rate": 1000}, "out": {"kind": "sink"}}
        network = site.network("night", processes, [("n", "out")])
        site.kahn(STORE, "submit", network)
        site.kill(original.child)
        site.run("cp", "-a", f"{original.data}/.", copy.data)
        copy.start()
        original.start()

        urls = [original.url, copy.url] if is_listed else [original.url]
        site.workers(STORE, 2, env={"AWS_ENDPOINT_URL": ",".join(urls)})
        wait = site.kahn(STORE, "wait", "night", check=False, timeout=30)
        cat = site.kahn(STORE, "cat", "night", "out", check=False, timeout=15)
        strays = [key for key in copy.keys("array/objects/") if "/output/" in key]
        if strays and (cat.returncode or cat.stdout != struct.pack(f"<{TOKENS}Q", *range(TOKENS))):
            return f"`wait` exits {wait.returncode}, {len(strays)} objects of output are on the copy alone, and `cat` of the original gives {len(cat.stdout)} of {8 * TOKENS} bytes"


if trial(is_listed=False):
    print("the control has failed")
    sys.exit(2)
verdict(trial(is_listed=True), "no saved output went to the copy")
