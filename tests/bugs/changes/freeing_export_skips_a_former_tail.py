"""A `tail` is mended into an ordinary `sink`, and the finished job is exported with `--free`.
Right: the directory has that sink's bytes, as a plain export's has, or the command says that it has not."""

import os

from _changes import Cluster, conclude, network


def job(sink):
    processes = {
        "src": {"kind": "count", "tokens": 5000, "rate": 1000},
        "split": {"kind": "fork"},
        "control": {"kind": "sink"},
        "out": sink,
    }
    return network("job", processes, ["src>split", "split.0>control", "split.1>out"])


with Cluster(2) as cluster:
    cluster.submit(job({"kind": "tail", "bytes": "1MiB"}))
    cluster.until(lambda: cluster.saved("job", "out") > 4000)
    if cluster.submit(job({"kind": "sink"}), "--mend", "--afresh", "out", check=False).returncode == 2:
        conclude([], "the mend is refused")
    cluster.run("wait", "job")
    cluster.run("export", "job", cluster.path("plain"))
    free = cluster.run("export", "job", cluster.path("free"), "--free", check=False)

    def size(folder, sink):
        path = cluster.path(folder, sink + ".bin")
        return os.path.getsize(path) if os.path.exists(path) else None

    assert free.returncode or size("free", "control") == size("plain", "out") == 40000, (
        "the control went wrong"
    )
    is_right = free.returncode != 0 or size("free", "out") == 40000
    story = f"export --free exits 0 with {free.text!r}, and writes {sorted(os.listdir(cluster.path('free')))} but no out.bin"
    conclude([] if is_right else [story], "the sink is exported")
