"""An earlier release plays a VDIF file whose clock is now and then wrong, and so saves frames at wrong times. Then it is upgraded.
Right: the job adds nothing to that output, keeps it, and names the kind. A new job is refused that file."""

import numpy as np
from _operators import *

OLD, COUNT, EACH_SECOND = os.environ["OLD"], 4000, 625

with Site() as site:
    store, file, true = site.dir / "store", site.dir / "a.vdif", np.arange(COUNT)
    stamps, headers = true + 20 * (true % 400 >= 200), np.zeros((COUNT, 8), "<u4")
    headers[:, 0], headers[:, 1] = 1000 + stamps // EACH_SECOND, 48 << 24 | stamps % EACH_SECOND
    headers[:, 2:6] = [1 << 29 | 8032 // 8, 1 << 31 | 7 << 26 | 0x4142, 1 << 24 | 2500, 0xACABFEED]
    np.hstack([headers.view("u1"), np.random.default_rng(1).integers(1, 120, (COUNT, 8000), "u1")]).tofile(
        file
    )
    # The zeros after the file keep the job from ending.
    source = {"kind": "recording", "path": str(file), "pace": 0.7, "least_blocks": 10_000}
    parts = {"file": source, "out": {"kind": "sink"}}, [("file", "out")]

    site.kahn(store, "submit", site.network("night", *parts), binary=OLD)
    workers = site.workers(store, 1, "--allow-programs", binary=OLD)
    until(lambda: site.saved(store, "night", binary=OLD) > 600 * 8000, 60, "output is saved")
    site.kill(*workers, how=signal.SIGKILL)
    before = site.kahn(store, "cat", "night", "out", binary=OLD).stdout

    site.kahn(store, "init")
    site.workers(store, 1, "--allow-programs")
    until(
        lambda: b"`recording`" in site.kahn(store, "status", "night").stdout, 60, "the status names the kind"
    )
    is_kept = site.kahn(store, "cat", "night", "out").stdout == before
    again = site.kahn(store, "submit", site.network("again", *parts), check=False)
    print(site.kahn(store, "status", "night").stdout.decode(), again.said)
    is_refused = again.returncode == 2 and "leave_out" in again.said
    verdict(
        not (is_kept and is_refused) and f"{is_kept=}, {is_refused=}", "the job waits, with its output whole"
    )
