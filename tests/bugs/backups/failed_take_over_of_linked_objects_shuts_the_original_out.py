"""A store's folder `objects` is a symbolic link, and its log is in etcd. The store is copied with `cp -a`. In the copy,
`init --restored --take-over` is given an `--etcd` that is not this store's, and is refused.

docs/backups.md: "A copy never changes the original". Right: the original still takes a command. With --control there is no `init`."""

import sys
from pathlib import Path

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    etcd, empty = Etcd(site).start(), Etcd(site, "empty").start()
    site.call("init", "--etcd", etcd.url)
    objects = Path(site.store, "objects")
    objects.symlink_to(objects.rename(site.dir / "larger-disk"))
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    site.execute("cp", "-a", site.store, "backup")
    if "--control" not in sys.argv:
        restore = "init", "--store", "backup", "--restored", "--take-over", "--etcd", empty.url
        assert site.call(*restore, check=False).returncode

    fed = site.call("feed", "night", "sky", input=b"the sky!", check=False)
    verdict(fed.returncode and f"the original refuses input: {fed.said}", "the original takes input")
