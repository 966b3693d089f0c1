"""A job of df82f81's `kahn cluster` writes its fed lines to a file. That release leaves no file `port`. The folder is copied with
`cp -a`, and the upgrade is tried out on the copy.

docs/backups.md: "A copy never changes the original". Right: the file has only the original's line. With --control this release has
started the original once before it is copied."""

import os
import signal
import sys

from _harness.networks import network
from _harness.processes import end
from _harness.rehearsals import start_cluster
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

OLD, FIRST = os.environ["OLD"], b"real 01\n"

with Site() as site:
    file = site.dir / "lines.txt"
    processes = {"lines": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    cluster, env = start_cluster(site, OLD, "original")
    site.execute(OLD, "submit", site.network_file(network("log", processes, ["lines>out"])), env=env)
    site.execute(OLD, "feed", "log", "lines", "--keep-open", input=FIRST, env=env)
    until(lambda: file.exists() and file.read_bytes() == FIRST, 30, "the first line is written")
    end(cluster, how=signal.SIGINT)

    if "--control" in sys.argv:
        end(start_cluster(site, KAHN, "original")[0], how=signal.SIGINT)
    site.execute("cp", "-a", "original", "copy")
    cluster, env = start_cluster(site, KAHN, "copy")
    site.call("feed", "log", "lines", "--keep-open", "--offset", 8, input=b"TESTING\n", env=env)
    is_known = "this is a copy" in cluster.log.read_text()
    is_written = comes_true(lambda: file.read_bytes() != FIRST, 5 if is_known else 90)
    verdict(is_written and "the copy has written to the original's file", "the file is as it was")
