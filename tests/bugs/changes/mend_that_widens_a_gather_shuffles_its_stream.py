"""A `deal` shares a stream among two lanes, and a `gather` puts it together again. While every queue is empty, a mend adds
a third lane to both. It exits 0, and from then on the stream is out of order for good: the `gather` reads its new input out of turn,
and keeps that place for it.
Right: the stream stays in order, or the mend is refused. The control is mended with two lanes still."""

import sys

import numpy as np
from _changes import Cluster, conclude, network, values

TOKENS = 300


def job(lanes, prefix="lane"):
    processes = {
        "src": {"kind": "live"},
        "share": {"kind": "deal"},
        "join": {"kind": "gather"},
        "out": {"kind": "sink"},
    }
    channels = ["src>share", "join>out"]
    for n in range(lanes):
        processes[f"{prefix}_{n}"] = {"kind": "add", "amount": 0}
        channels += [f"share.{n}>{prefix}_{n}", f"{prefix}_{n}>join.{n}"]
    return network("job", processes, channels)


def trial(before, mended):
    numbers = np.arange(TOKENS, dtype="<u8")
    with Cluster(2) as cluster:
        cluster.submit(job(2))
        cluster.run("feed", "job", "src", "--keep-open", input=numbers[:before].tobytes())
        cluster.until(lambda: cluster.saved("job", "out") == 8 * before)
        if cluster.submit(mended, "--mend", check=False).returncode == 2:
            return []
        cluster.run("feed", "job", "src", input=numbers.tobytes())
        cluster.run("wait", "job")
        saved = values(cluster.cat("job", "out"))
        if np.array_equal(saved, numbers):
            return []
        story = f"mended after {before} tokens, it goes on {saved[before : before + 9].tolist()} and ends {saved[-9:].tolist()}"
        print(story)
        return [story]


if trial(101, job(2, prefix="other")):
    print("the control went wrong")
    sys.exit(2)
conclude(trial(120, job(3)) + trial(121, job(3)), "the stream is in order")
