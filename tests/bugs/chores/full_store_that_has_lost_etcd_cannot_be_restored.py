"""A directory store's disk is full, and etcd is lost. Its snapshot is put back.

docs/backups.md: "If only etcd was lost, `--restored` catches up", and "A full store still takes `cancel`, `rm` and `export --free`".
Right: `init --restored` works, or `rm` makes room for it. With --control etcd is not lost."""

import os
import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    (disk := site.dir / "disk").mkdir()
    site.execute("mount", "-t", "tmpfs", "-o", "size=8m", "disk", disk)
    try:
        site.env["XDG_STATE_HOME"] = str(site.dir / "state")
        site.store, etcd = disk / "store", Etcd(site).start()
        site.call("init", "--etcd", etcd.url)
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
        etcd.save()
        site.call("feed", "night", "sky", input=os.urandom(1 << 20))
        site.call("cancel", "night")
        site.execute("sh", "-c", f"cat /dev/zero > {disk}/other", check=False)
        said = ""
        if "--control" not in sys.argv:
            etcd.restore()
            said = site.call("init", "--restored", "--take-over", check=False).said
        removed = site.call("rm", "night", check=False)
    finally:
        site.execute("umount", "-l", disk)
    verdict(removed.returncode and f"`init` says {said!r}, and `rm` {removed.said!r}", "the job is removed")
