"""A stage that adds 1,000,000 changes places with two others, between which tokens wait: `add > copy > gate` becomes
`copy > gate > add`, or the reverse. The manual has such a mend refused while "waiting tokens would miss a process that
stays, or reach one that they were not bound for". Right: it is refused, or each token is added to once. In the control none wait."""

import time

import numpy as np
from _changes import Cluster, conclude, network, values

DATA = np.arange(2000, dtype="<u8")
FIRST, LAST = ["add", "copy", "gate"], ["copy", "gate", "add"]
PROCESSES = {
    "src": {"kind": "live"},
    "go": {"kind": "live"},
    "add": {"kind": "add", "amount": 10**6},
    "copy": {"kind": "map"},
    "gate": {"kind": "select"},
    "out": {"kind": "sink"},
}


def job(order):
    inputs = [name + ".1" * (name == "gate") for name in [*order, "out"]]
    return network("job", PROCESSES, ["go>gate.0", *(f"{a}>{b}" for a, b in zip(["src", *order], inputs))])


def trial(before, after, waiting):
    with Cluster(1) as cluster:
        cluster.submit(job(before))
        cluster.run("feed", "job", "src", "--keep-open", input=DATA[:1000].tobytes())
        cluster.run("feed", "job", "go", "--keep-open", input=bytes(8 * (1000 - waiting)))
        cluster.until(lambda: cluster.saved("job", "out") == 8 * (1000 - waiting))
        time.sleep(1)
        mend = cluster.submit(job(after), "--mend", check=False)
        assert mend.returncode == 0 or mend.returncode == 2 and waiting, mend.text
        cluster.run("feed", "job", "src", input=DATA.tobytes())
        cluster.run("feed", "job", "go", input=bytes(DATA.nbytes))
        cluster.run("wait", "job")
        times = np.bincount((values(cluster.cat("job", "out")) // 10**6).astype(int), minlength=3)
        story = (
            f"from {before} to {after} with {waiting} waiting, the mend exited {mend.returncode}, "
            f"and {times[0]} tokens missed `add`, {times[1]} passed it once and {times[2]} twice"
        )
        print(story)
        return [] if times[1] == len(DATA) else [story]


assert not trial(FIRST, LAST, 0) and not trial(LAST, FIRST, 0), "the control went wrong"
conclude(trial(FIRST, LAST, 400) + trial(LAST, FIRST, 400), "each token passed the stage once")
