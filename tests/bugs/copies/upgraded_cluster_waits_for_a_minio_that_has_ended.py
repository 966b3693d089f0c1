"""This release starts a folder of 36bdd967's `kahn cluster` for the first time, and MinIO exits at once, since a file of its own is
cut short. `kahn cluster` asks it for a listing for 150 s, and then says only that the connection was refused.

Right: it says that MinIO has ended, and where its log is. With --control this release has started the folder before."""

import os
import signal
import sys

from _harness.processes import end
from _harness.rehearsals import start_cluster
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

with Site() as site:
    for binary in [os.environ["RELEASE_36BDD967"], *[KAHN] * ("--control" in sys.argv)]:
        end(start_cluster(site, binary, "folder")[0], how=signal.SIGINT)
    (site.dir / "folder/minio/.minio.sys/format.json").write_text('{"ver')
    done = site.attempt(KAHN, "cluster", "folder", "--workers", 1, check=False, timeout=90)
    verdict("minio has ended" not in done.said and "it says nothing of MinIO's end in 90 s", done.said)
