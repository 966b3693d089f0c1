"""A store with etcd is backed up, and works on. It is then moved by bringing that backup up to date, as `cp -a`, `rsync -a` or
`mc mirror` do, and `init --moved` accepts it. More input is acknowledged there. Then only etcd is lost, and the snapshot is put back.

Right: the log catches up, and all that was acknowledged stays. With --control the backup's folder is emptied before the move."""

import shutil
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.stores import Stores
from _harness.verdicts import verdict

# Each command leaves a mark in the store, as a running cluster does every 2 s.
FEEDS = 80

with Stores() as site:
    etcd, fed = Etcd(site).start(), []

    def feed(store):
        token = b"%8d" % len(fed)
        site.kahn(store, "feed", "job", "in", "--keep-open", "--offset", 8 * len(fed), input=token)
        fed.append(token)

    site.kahn("old", "init", "--etcd", etcd.url)
    processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    site.kahn("old", "submit", site.network("job", processes, ["in>out"]))
    feed("old")
    etcd.save()
    site.run("cp", "-a", "old", "new")
    for _ in range(FEEDS):
        feed("old")

    if "--control" in sys.argv:
        shutil.rmtree(site.dir / "new")
    site.run("cp", "-a", "old/.", "new")
    site.kahn("new", "init", "--moved")
    shutil.rmtree(site.dir / "old")
    for _ in range(5):
        feed("new")

    etcd.restore()
    print(site.kahn("new", "init", "--restored", "--take-over").said)
    left = site.status("new", "job")["live_sources"]["in"]["durable"]
    verdict(
        left != 8 * len(fed) and f"{8 * len(fed)} bytes were acknowledged, and {left} are left",
        f"all {left} bytes are left",
    )
