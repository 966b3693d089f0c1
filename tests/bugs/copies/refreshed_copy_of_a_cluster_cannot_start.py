"""The folder of a stopped `kahn cluster` is copied with `cp -a`, and something is tried out on the copy. For a second try the
original is copied over it again. `kahn cluster` runs `init --restored` there, which asks for `--go-back`. But `kahn cluster` has
no such flag, and takes etcd and MinIO with it as it exits.

Right: the copy starts, and has the original's input. With --control the first copy is deleted before the second is made."""

import shutil
import signal
import sys

from _harness.networks import network
from _harness.processes import end
from _harness.rehearsals import start_cluster
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

with Site() as site:
    processes = {"lines": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    cluster, env = start_cluster(site, KAHN, "original")
    site.env |= env
    site.call("submit", site.network_file(network("log", processes, ["lines>out"])))
    site.call("feed", "log", "lines", "--keep-open", input=b"real 01\n")
    end(cluster, how=signal.SIGINT)

    site.execute("cp", "-a", "original", "copy")
    cluster, _ = start_cluster(site, KAHN, "copy")
    site.call("feed", "log", "lines", "--keep-open", "--offset", 8, input=b"TESTING\n")
    end(cluster, how=signal.SIGINT)

    if "--control" in sys.argv:
        shutil.rmtree(site.dir / "copy")
    site.execute("cp", "-a", "original/.", "copy")
    try:
        start_cluster(site, KAHN, "copy")
    except AssertionError as said:
        assert "--go-back" in str(said), said
        verdict(f"the copy does not start: {said}", "")
    source = site.status("log")["live_sources"]["lines"]
    verdict(source["durable"] != 8 and f"the copy has other input: {source}", "the copy is as the original")
