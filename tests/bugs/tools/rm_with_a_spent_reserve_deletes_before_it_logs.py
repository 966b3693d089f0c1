"""A disk stays full (a tmpfs; it needs root), while jobs are cancelled until the log's reserve has no room for that. Then `kahn rm`
of a stopped job is killed, by strace, among its deletes. Others take the room at once.

Right: no job is listed that lacks its output, and another can still be removed. With --control none is cancelled."""

import sys

from _harness.networks import network
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until

IDLE = [f"idle{number}" for number in range(16)]

with Site() as site:
    disk = site.dir / "disk"
    disk.mkdir()
    site.execute("mount", "-t", "tmpfs", "-o", "size=16m", "kahn-test", disk)
    try:
        site.store = disk / "store"
        fill = lambda: site.execute("sh", "-c", f"cat /dev/zero >> {disk}/other", check=False)
        output = lambda: len(list(site.store.glob("objects/jobs/night-*/output/*/*")))
        processes = {"n": {"kind": "count", "rate": 1000}, "out": {"kind": "sink"}}
        submit = lambda name: site.call("submit", site.network_file(network(name, processes, ["n>out"])))
        submit("night")
        worker = site.launch_worker()
        until(lambda: output() > 50, 60, "output is saved")
        site.call("cancel", "night")
        end(worker)
        for name in ["day", *IDLE]:
            submit(name)
        site.call("cancel", "day")

        for name in [] if "--control" in sys.argv else IDLE:
            fill()
            site.call("cancel", name, check=False, may_time_out=True, timeout=5)
        fill()
        before = output()
        kill = "strace", "-f", "-o", "/dev/null", "-e", "inject=unlinkat:signal=KILL:when=30"
        assert site.execute(*kill, KAHN, "rm", "night", check=False).returncode
        assert 0 < output() < before, "it was not killed among the output"
        is_listed = site.call("status", "night", check=False).returncode == 0
        if not is_listed:
            fill()
            site.call("rm", "day")
            assert not list(site.store.glob("objects/jobs/[dn]*"))
    finally:
        end(*site.children)
        site.execute("umount", disk)
    verdict(is_listed and "the job is still listed, with some of its output gone", "the log had it first")
