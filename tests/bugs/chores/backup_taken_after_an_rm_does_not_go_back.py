"""A fed job is removed, and the store is backed up. Later another job is removed by mistake, so the whole backup is copied over
the store, and its snapshot is put back.

docs/backups.md: "To go back in time, put back the snapshot and the whole directory or prefix of one backup". Right: the second
job is back, after `--go-back` if that is asked for. With --control the first job is not removed."""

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
    for job in "monday", "tuesday":
        site.call("submit", site.network_file(network(job, processes, ["sky>out"])))
        site.call("feed", job, "sky", input=b"the sky!")
        site.call("cancel", job)
    if "--control" not in sys.argv:
        site.call("rm", "monday")
    etcd.save()
    site.execute("cp", "-a", site.store, "backup")
    site.call("rm", "tuesday")

    site.execute("cp", "-a", "backup/.", site.store)
    etcd.restore()
    init = site.call(*RESTORE, check=False)
    if init.returncode:
        assert "--go-back" in init.said, init.said
        init = site.call(*RESTORE, "--go-back")
    is_back = site.call("status", "tuesday", check=False).returncode == 0
    verdict(not is_back and f"the job stays removed: {init.said!r}", "the job is back")
