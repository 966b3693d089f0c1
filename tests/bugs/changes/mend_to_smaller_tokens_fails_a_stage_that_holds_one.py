"""A mend makes the tokens smaller while every channel is empty, but a `merge` still holds one of the old size.
Right: the mend is refused, or the job goes on to its end."""

import struct

from _changes import Cluster, conclude, network, values


def sized(size):
    processes = {
        "src": {"kind": "live"},
        "split": {"kind": "deal"},
        "left": {"kind": "map", "size": size},
        "right": {"kind": "map", "size": size},
        "join": {"kind": "merge"},
        "first": {"kind": "map"},
        "out": {"kind": "sink"},
    }
    channels = [
        "src>split",
        "split.0>left",
        "split.1>right",
        "left>join.0",
        "right>join.1",
        "join>first",
        "first>out",
    ]
    return network("job", processes, channels)


def trial(old, new):
    data = struct.pack("<40Q", *range(40))
    with Cluster(2) as cluster:
        cluster.submit(sized(old))
        cluster.run("feed", "job", "src", "--keep-open", input=data[:80])
        cluster.until(lambda: cluster.saved("job", "out") == 72)
        mend = cluster.submit(sized(new), "--mend", check=False)
        cluster.run("feed", "job", "src", input=data)
        end = cluster.run("wait", "job", check=False)
        out = list(values(cluster.cat("job", "out")))
    story = f"from {old} to {new} bytes, mend exits {mend.returncode}, and wait {end.returncode} with {len(out)} of 40 values. {end.text}"
    print(story)
    return [] if out == list(range(40)) else [story]


assert not trial(8, 64), "the control went wrong"
conclude(trial(64, 8), "the job went on")
