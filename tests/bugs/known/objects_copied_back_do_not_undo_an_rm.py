"""A job is removed by mistake. etcd's snapshot is put back, the backup's `objects/` is copied over the store's, as `cp -a` or
`mc mirror` does, and `init --restored` is run.

Right: the job and its output are back, or `init` refuses. Control: `objects/` is emptied first.
"""

import shutil
import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    worker = site.launch_worker()
    processes = {"n": {"kind": "count", "tokens": 100_000}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["n>out"])))
    site.call("wait", "night")
    output = site.call("cat", "night", "out").stdout
    end(worker)
    etcd.save()
    site.execute("cp", "-a", "store", "backup")

    site.call("rm", "night")

    if "--control" in sys.argv:
        shutil.rmtree(site.dir / "store/objects")
    site.execute("cp", "-a", "backup/objects/.", "store/objects")
    etcd.restore()
    init = site.call("init", "--restored", "--take-over", check=False)
    cat = site.call("cat", "night", "out", check=False)
    print(init.said, site.call("jobs", check=False).stdout.decode(), sep="\n")
    verdict(
        cat.stdout != output and not init.returncode and f"`init` exits 0, and then `cat` says: {cat.said}",
        "the job is back, or `init` has refused",
    )
