"""`kahn stop` is run on a deadlocked job with a standard output whose reader has gone.
Right: it exits 3, as `wait` does there, and as it does itself with a reader (the control)."""

import os
import subprocess

from _guards import KAHN, Cluster, conclude

with Cluster() as c:
    c.worker()
    processes = {
        "numbers": {"kind": "count"},
        "pair": {"kind": "zip"},
        "split": {"kind": "fork"},
        "out": {"kind": "sink"},
    }
    c.submit(
        "loop",
        processes,
        [("numbers", "pair.0"), ("pair", "split"), ("split.0", "pair.1"), ("split.1", "out")],
    )
    assert (
        c.kahn("wait", "loop", check=False).returncode == c.kahn("stop", "loop", check=False).returncode == 3
    )
    reader, writer = os.pipe()
    os.close(reader)
    codes = {
        word: subprocess.run(
            [KAHN, word, "loop"], env=c.env, stdout=writer, stderr=subprocess.DEVNULL
        ).returncode
        for word in ("wait", "stop")
    }
    print(codes)
conclude(codes["stop"] == 0, "`stop` exits 0 for a deadlocked job", "`stop` exits as `wait` does")
