"""A backup is tried out as the manual says, with its snapshot in another etcd. The original acknowledges more input, and then loses its
etcd. The newest snapshot at hand is put back, which is of the copy's etcd. Seeing the result, the operator puts back the original's own.

Right: the first is refused as of another history, or catches up, and in the end all input is there. With --control only the original's
own snapshot is put back."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.stores import Stores
from _harness.verdicts import verdict

PIECE = b"the sky!" * 100

with Stores() as site:
    etcd = Etcd(site).start()
    site.kahn("store", "init", "--etcd", etcd.url)
    processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    site.kahn("store", "submit", site.network("job", processes, ["in>out"]))
    site.kahn("store", "feed", "job", "in", "--keep-open", input=PIECE)
    etcd.save("original.db")
    site.run("cp", "-a", "store", "copy")
    site.kahn("store", "feed", "job", "in", "--keep-open", "--offset", len(PIECE), input=PIECE)

    other = Etcd(site, "other").restore("original.db")
    site.kahn("copy", "init", "--restored", "--etcd", other.url)
    other.save("copy.db")

    for snapshot in ["original.db"] if "--control" in sys.argv else ["copy.db", "original.db"]:
        etcd.restore(snapshot)
        done = site.kahn("store", "init", "--restored", "--take-over", check=False)
        print(f"with {snapshot}, init exits {done.returncode} {done.said}")
    left = site.status("store", "job")["live_sources"]["in"]["durable"]
    verdict(
        left != 2 * len(PIECE) and f"{2 * len(PIECE)} bytes were acknowledged, and {left} are left",
        f"all {left} bytes are left",
    )
