"""An observation of df82f81 is unfinished when the cluster is upgraded. Right: it goes on, as the jobs of other kinds do.
$OLD is the binary of df82f81."""

import os
import signal
import time

from _operators import Site, until, verdict

OLD = os.environ["OLD"]

with Site() as site:
    store = site.dir / "store"
    workers = site.workers(store, 1, binary=OLD)
    until(lambda: site.kahn(store, "workers", check=False, binary=OLD).returncode == 0, 30, "a worker leads")
    flags = "--name night --antennas 3 --seconds 600 --pace 0.5 --submit"
    site.kahn(store, "observe", *flags.split(), binary=OLD)
    until(lambda: site.saved(store, "night", "verdicts", binary=OLD) >= 10, 60, "the night saves output")
    site.kill(*workers, how=signal.SIGKILL)
    before = site.saved(store, "night", "verdicts")
    site.workers(store, 1)
    deadline = time.time() + 30
    while (is_still := site.saved(store, "night", "verdicts") == before) and time.time() < deadline:
        time.sleep(1)
    said = site.kahn(store, "status", "night").stdout.decode().splitlines()[:2]
verdict(is_still and f"it has saved nothing for 30 s: {said}", "it goes on")
