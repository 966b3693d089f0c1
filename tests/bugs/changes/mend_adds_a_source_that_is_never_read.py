"""A `gather` or `merge` has read one file to its end, and goes on with live input. A mend puts a reader of the next file in
the first one's place. Right: the mend is refused, or the new file comes out. In the control it gets a port of its own."""

import numpy as np
from _changes import Cluster, conclude, network, values

LIVE = np.arange(1000, 3000, dtype="<u8")
FILES = {"monday": np.arange(10, dtype="<u8"), "tuesday": np.arange(50000, 50100, dtype="<u8")}


def job(kind, files):
    processes = {"live": {"kind": "live"}}
    processes |= {name: {"kind": "read_records", "path": name, "size": 8} for name in files}
    channels = [f"{name}>join.{port}" for port, name in enumerate(processes)] + ["join>out"]
    return network("job", processes | {"join": {"kind": kind}, "out": {"kind": "sink"}}, channels)


def trial(kind, files):
    with Cluster(1, ["--allow-programs"]) as cluster:
        for name, numbers in FILES.items():
            numbers.tofile(cluster.path(name))
        cluster.submit(job(kind, ["monday"]))
        cluster.run("feed", "job", "live", "--keep-open", input=LIVE[:1000].tobytes())
        cluster.until(lambda: cluster.saved("job", "out") == 8080)
        mend = cluster.submit(job(kind, files), "--mend", check=False)
        if mend.returncode == 2:
            print(f"{kind} {files}: refused: {mend.text}")
            return []
        assert mend.returncode == 0, mend.text
        cluster.run("feed", "job", "live", input=LIVE.tobytes())
        cluster.run("wait", "job")
        found = np.isin(FILES["tuesday"], values(cluster.cat("job", "out"))).sum()
        story = f"{kind} of {files}: the job finished with {found} of the new source's 100 tokens"
        print(story)
        return [] if found == 100 else [story]


faults = []
for kind in ["gather", "merge"]:
    assert not trial(kind, ["monday", "tuesday"]), "the control went wrong"
    faults += trial(kind, ["tuesday"])
conclude(faults, "the new source was read, or the mend refused")
