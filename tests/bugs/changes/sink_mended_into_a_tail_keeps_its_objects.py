"""A sink that has saved 4 MB is mended into a tail of 64 KiB.
Right: all that the store keeps of it can be read, or is soon deleted. The mend may be refused; a tail with a new name is the control."""

import time
from pathlib import Path

from _changes import Cluster, conclude, network

TAIL = {"kind": "tail", "bytes": "64KiB"}


def job(name, sink):
    processes = {"src": {"kind": "count", "size": 1024, "rate": 1000}, name: sink}
    return network("job", processes, [f"src>{name}"])


def trial(name):
    with Cluster(1) as cluster:
        cluster.submit(job("out", {"kind": "sink"}))
        cluster.until(lambda: cluster.saved("job", "out") > 4 << 20)
        mend = cluster.submit(job(name, TAIL), "--mend", "--afresh", name, check=False)
        assert name == "out" or not mend.returncode, mend.text
        time.sleep(4)
        cluster.run("stop", "job")
        readable = sum(len(cluster.cat("job", sink)) for sink in {"out", name})
        stored = sum(
            it.stat().st_size for it in Path(cluster.store).glob("objects/jobs/*/output/**/*") if it.is_file()
        )
    story = (
        f"the mend exits {mend.returncode}; the store keeps {stored} bytes, of which {readable} can be read"
    )
    print(story, mend.text)
    return [story] * (stored > readable + (2 << 20))


assert not trial("tap"), "the control went wrong"
conclude(trial("out"), "nothing is kept that cannot be read")
