"""After etcd's snapshot, one command is acknowledged: `kahn rm`. The store fails one delete, that of the mark before.
Then only etcd is lost, and is restored.

docs/backups.md: "`--restored` catches up from the log's copy among the objects, however old the snapshot is", and that copy has the
command. Right: the job stays removed. Control: the delete works. `strace` plays the store's fault.
"""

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
    end(worker)
    etcd.save()

    marks = lambda: sorted(path for path in (site.dir / "store/marks").iterdir() if path.name.isdigit())
    fault = ["strace", "-f", "-o", "trace", "-P", marks()[-1], "-e", "inject=unlink,unlinkat:error=EIO"]
    site.execute(*([] if "--control" in sys.argv else fault), site.binary, "rm", "night")
    print("marks:", [int(path.name) for path in marks()])

    etcd.restore()
    print(site.call("init", "--restored", "--take-over").said)
    is_back = not site.call("status", "night", check=False).returncode
    if is_back:
        print(site.call("cat", "night", "out", check=False, may_time_out=True, timeout=30).said)
    verdict(
        is_back and f"the removed job is back, and shows {site.saved('night')} bytes as saved that are gone",
        "the job stays removed",
    )
