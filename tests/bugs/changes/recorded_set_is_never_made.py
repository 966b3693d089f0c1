"""`set` on a cancelled job says that the change is made when the job next runs. More input is fed, and the job is resumed.
Right: the input that was fed after `set` returned gets the new setting, or at least the change is made somewhere."""

import time

import numpy as np
from _changes import Cluster, conclude, network, values

DATA = np.arange(20000, dtype="<u8").tobytes()
JOB = network(
    "job",
    {"src": {"kind": "live"}, "scale": {"kind": "map"}, "out": {"kind": "sink"}},
    ["src>scale", "scale>out"],
)


def trial(is_cancelled):
    with Cluster(2) as cluster:
        cluster.submit(JOB)
        cluster.run("feed", "job", "src", "--keep-open", input=DATA[:4000])
        cluster.until(lambda: cluster.saved("job", "out") == 4000)
        time.sleep(1.5)
        cluster.run("feed", "job", "src", "--keep-open", input=DATA[:8000])
        cluster.until(lambda: cluster.saved("job", "out") == 8000, step=0.001)
        if is_cancelled:
            cluster.run("cancel", "job")
        said = cluster.run("set", "job", "scale", "mul=3").stdout.decode().strip()
        cluster.run("feed", "job", "src", input=DATA)
        cluster.submit(JOB)
        cluster.run("wait", "job")
        changed = int((values(cluster.cat("job", "out")) != values(DATA)).sum())
        at = cluster.status("job")["changes"][0].get("at")
        story = f"set said {said!r}; of the 19000 tokens fed after that, {changed} got it; `at` is {at}"
        print(story)
        return [] if changed else [story]


assert not trial(is_cancelled=False), "the control went wrong"
conclude(trial(True) or trial(True) or trial(True) or trial(True) or trial(True), "the change was made")
