"""Two stores share an etcd, as docs/deployment.md allows. The second is made after etcd's last snapshot, and a job finishes in it.
Then only etcd is lost, and the snapshot is put back.

docs/backups.md: "`--restored` catches up from the log's copy among the objects, however old the snapshot is". Right: the job's
output can be read. With --control the snapshot is taken just after the second `init`."""

import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--store", "last-week", "--etcd", etcd.url)
    etcd.save()
    site.call("init", "--etcd", etcd.url)
    if "--control" in sys.argv:
        etcd.save()
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    site.call("feed", "night", "sky", input=b"the sky!")
    site.call("run", "night.json", "--threads", 1)
    # A command after the job's end has the whole log copied.
    site.call("cancel", "night")

    etcd.restore()
    init = site.call("init", "--restored", "--take-over", check=False)
    read = site.call("cat", "night", "out", check=False)
    verdict(
        read.stdout != b"the sky!" and f"`init` exits {init.returncode}: {init.said}", "the output is there"
    )
