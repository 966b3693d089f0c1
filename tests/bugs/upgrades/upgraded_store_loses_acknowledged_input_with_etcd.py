"""The last release acknowledges input for a job that is cancelled. The cluster is upgraded by the manual's steps, and runs idle.
Then only etcd is lost, and a snapshot from before that input is put back.

docs/backups.md: "`--restored` catches up from the log's copy among the objects, however old the snapshot is. The copy has all that
a command or `feed --acks` has acknowledged." Right: the input is there, or `init` refuses. With --control one command that changes
something comes after the upgrade."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

FED = b"the sky!" * 100

with Site() as site:
    etcd, site.binary = Etcd(site).start(), os.environ["RELEASE_36BDD967"]
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("init", "--etcd", etcd.url)
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    site.call("cancel", "night")
    etcd.save()
    site.call("feed", "night", "sky", "--keep-open", input=FED)

    site.binary = KAHN
    site.call("init")
    worker = site.launch_worker()
    site.await_workers(1)
    if "--control" in sys.argv:
        site.call("submit", site.network_file(network("other", processes, ["sky>out"])))
    # The log would be copied within 3 s.
    time.sleep(10)
    durable = lambda: site.status("night")["live_sources"]["sky"]["durable"]
    assert durable() == len(FED) and site.status("night")["confirmed"]
    end(worker, how=signal.SIGTERM)

    etcd.restore()
    init = site.call("init", "--restored", "--take-over", check=False)
    left = len(FED) if init.returncode else durable()
    verdict(
        left < len(FED) and f"`init` exits 0, and {left} of {len(FED)} bytes are left",
        "the input is not lost",
    )
