"""`kahn set` changes a running job, prints the change's position and exits 0. Then the machine with etcd and the worker is lost.
etcd is restored from an earlier snapshot, and the job goes on.

docs/changes.md: "`set` returns once the change is in the log with its position", and "every replay makes the change there too".
docs/backups.md: "The copy has all that a command or `feed --acks` has acknowledged". Right: the change keeps its position.
With --control only the worker is lost."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count", "rate": 1000}, "scale": {"kind": "map"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["n>scale", "scale>out"])))
    etcd.save()
    worker = site.launch_worker()
    position = lambda: [{"at": "none"}, *site.status("night")["changes"]][-1].get("at")
    # The leader may happen to copy the log just in time.
    for factor in range(2, 8):
        before = site.saved("night")
        until(lambda: site.saved("night") > before + 8000, 60, "the job saves")
        print(site.call("set", "night", "scale", f"mul={factor}").stdout.decode().strip())
        end(worker)
        told = position()
        assert told not in (None, "none")

        if "--control" not in sys.argv:
            etcd.restore()
            site.call("init", "--restored", "--take-over")
        worker = site.launch_worker()
        until(lambda: position() is not None, 60, "the change has a position")
        if position() != told:
            break
    verdict(
        position() != told
        and f"`set` acknowledged the position {told}, and the change is made at {position()}",
        "every change keeps its position",
    )
