"""With no worker up, `set 'scale_*' mul=3` is recorded. A mend then adds `scale_2` with `mul = 10`, and the workers return.
docs/changes.md says that earlier changes of settings are not for a new process, but `scale_2` multiplies by 3.
Right: it multiplies by 10, or the mend is refused. In the control the workers are up for the `set`."""

import sys
import time

import numpy as np
from _changes import Cluster, conclude, network, values


def job(is_mended):
    processes = {
        "src": {"kind": "live"},
        "scale_1": {"kind": "map"},
        "split": {"kind": "fork"},
        "out": {"kind": "sink"},
    }
    channels = ["src>split", "split.0>scale_1", "scale_1>out"]
    if is_mended:
        processes |= {"scale_2": {"kind": "map", "mul": 10}, "tenfold": {"kind": "sink"}}
        channels += ["split.1>scale_2", "scale_2>tenfold"]
    return network("job", processes, channels)


def factors(is_down):
    """What `scale_2` multiplies by, in order."""
    numbers = np.arange(1, 201, dtype="<u8")
    with Cluster(2) as cluster:
        cluster.submit(job(False))
        cluster.run("feed", "job", "src", "--keep-open", input=numbers[:100].tobytes())
        cluster.until(lambda: cluster.saved("job", "out") == 800)
        time.sleep(6)  # For a checkpoint.
        if is_down:
            cluster.kill_workers()
            time.sleep(12)
        print(cluster.run("set", "job", "scale_*", "mul=3").stdout.decode().strip())
        if cluster.submit(job(True), "--mend", check=False).returncode == 2:
            return None
        cluster.start_worker()
        cluster.until(lambda: cluster.status("job")["changes"][0].get("at") is not None)
        cluster.run("feed", "job", "src", input=numbers.tobytes())
        cluster.run("wait", "job")
        saved = values(cluster.cat("job", "tenfold"))
        return list(dict.fromkeys((saved // numbers[-len(saved) :]).tolist()))


if factors(False) != [10]:
    print("the control went wrong")
    sys.exit(2)
found = factors(True)
conclude(
    [] if found in (None, [10]) else [f"`scale_2` has mul = 10, and multiplied by {found}"],
    "it keeps its own",
)
