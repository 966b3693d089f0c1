"""A backup is tried out on another machine, at the path of the original, which is idle. `init --restored` is run there with no
--etcd, so it reaches the original's. It needs root.

docs/backups.md: "A copy never changes the original". Right: that is refused, and the original goes on.
With --control the copy has another path."""

import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

with Site() as site:
    site.call("init", "--etcd", Etcd(site).start().url)
    processes = {"n": {"kind": "count"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["n>out"])))
    site.execute("cp", "-a", "store", "backup")

    path = site.dir / "backup" if "--control" in sys.argv else site.store
    there = f'hostname other && mount --bind backup {site.store} && exec "$@"'
    machine = "unshare", "--mount", "--uts", "sh", "-c", there, "sh"
    init = site.execute(*machine, KAHN, "init", "--restored", "--store", path, check=False)
    assert init.returncode == 0 or "this is a copy" in init.said, init.said
    cancel = site.call("cancel", "night", check=False)
    verdict(
        (cancel.returncode or not init.returncode)
        and f"`init` exits {init.returncode}, and the original says: {cancel.said}",
        "the copy is refused, and the original keeps its log",
    )
