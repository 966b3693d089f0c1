"""A directory store is moved to another file system, as the manual says, with its workers stopped, and a symbolic link is left
at its old path so that no setting need change. No copy exists. Yet every worker exits, calling its disk another cluster's, so
nothing listens to the antennas. Earlier builds went on. Right: the workers start. The control leaves no link, and takes
over at the new path. It needs /dev/shm and $TMPDIR on different file systems."""

import os
import shutil
import sys
import tempfile
import time

from _live import Cluster, comes_true, until, verdict


def trial(has_link):
    with Cluster(3, ["--disk-size", "6MiB"]) as cluster, tempfile.TemporaryDirectory(dir="/dev/shm") as far:
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
        start = int(time.time()) + 2
        cluster.submit("night", [0], start, 3)
        until(start + 2)
        cluster.kill(0, 1, 2)
        antennas.stop()
        old = cluster.env["KAHN_STORE"]
        new = shutil.move(old, f"{far}/store")
        if has_link:
            os.symlink(new, old)
        else:
            cluster.env["KAHN_STORE"] = cluster.store = new
            cluster.kahn("init", "--restored", "--take-over")
        cluster.start(0, 1, 2)
        has_exited = comes_true(lambda: any(it.poll() is not None for it in cluster.workers.values()), 10)
        time.sleep(0.5)
        cluster.kill(0, 1, 2)
        return has_exited and f"the workers exit: {cluster.log('worker0').strip().splitlines()[-1]}"


if failure := trial(has_link=False):
    print(f"the control has failed: {failure}")
    sys.exit(2)
verdict(trial(has_link=True), "the workers started")
