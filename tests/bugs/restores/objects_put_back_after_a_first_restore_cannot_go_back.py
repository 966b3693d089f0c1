"""A job is removed by mistake after a backup. The user first restores only etcd, which catches up with the `rm`. The user then puts
back the backup's `objects/` with the snapshot.

docs/backups.md: `init` asks for `--catch-up` or `--go-back` if a backup "was copied over newer files". Right: the job is back,
after `--go-back` if that is asked for. With --control there is no first restore."""

import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

RESTORE = "init", "--restored", "--take-over"

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    site.call("feed", "night", "sky", input=b"the sky!")
    etcd.save()
    site.execute("cp", "-a", site.store, "backup")
    site.call("cancel", "night")
    site.call("rm", "night")
    if "--control" not in sys.argv:
        etcd.restore()
        site.call(*RESTORE)

    site.execute("cp", "-a", "backup/objects", site.store)
    etcd.restore()
    init = site.call(*RESTORE, check=False)
    if init.returncode:
        assert "--go-back" in init.said, init.said
        init = site.call(*RESTORE, "--go-back")
    is_back = site.call("status", "night", check=False).returncode == 0
    verdict(not is_back and f"the job stays removed: {init.said!r}", "the job is back")
