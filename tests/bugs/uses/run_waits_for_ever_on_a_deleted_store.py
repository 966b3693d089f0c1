"""`kahn run` has its store on a mount, which is taken away for three seconds. When the job has gone on, the store is deleted.
It needs root, and has mounts of its own.

Right: it rides out the first, and exits 1 at the second."""

import os
import sys
import time

from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])

with Site() as site:
    disk, data = site.dir / "disk", site.dir / "data"
    disk.mkdir(), data.mkdir()
    site.execute("mount", "--bind", disk, data)
    site.store = str(data / "store")
    processes = {"numbers": {"kind": "count", "rate": 10}, "out": {"kind": "sink"}}
    path = site.network_file(network("job", processes, ["numbers>out"]))
    site.call("submit", path)
    run = site.launch(KAHN, "run", path, "--workers", 1, "--threads", 1)
    until(lambda: site.saved("job"), 60, "some is saved")
    site.execute("umount", "--lazy", data)
    time.sleep(3)
    site.execute("mount", "--bind", disk, data)
    has_waited, before = run.poll() is None, site.saved("job")
    if has_waited:
        until(lambda: site.saved("job") > before, 60, "the job goes on")
        # `rm` may come to this first. If it takes the log first, the missing folder can end `run` sooner.
        (disk / "store/kahn-store.json").unlink()
        until(lambda: site.execute("rm", "-r", site.store, check=False).returncode == 0, 30, "it is deleted")
        comes_true(lambda: run.poll() is not None, 30)
    site.execute("umount", "--lazy", data)
    verdict(
        not has_waited
        and "an unmount ends `run`"
        or run.poll() != 1
        and f"`run` has the status {run.poll()}",
        "`run` waits for a mount, and exits 1 without its store",
    )
