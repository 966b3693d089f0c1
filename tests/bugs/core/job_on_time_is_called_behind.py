"""A paced stream is joined to one from a source with no `rate`, which has a stage between it and the join. Backpressure keeps that
source's queues full, as it should. Every token is saved on time, yet after half a minute the verdict is `falling_behind`, ever
further, since the full queue is counted as time behind the clock. Right: the job stays `healthy`, as it does if both sources are paced."""

import sys
import time

from _core import Cluster, Net, verdict

RATE = 20


def joined(name, noise_rate):
    net = Net(name)
    net.p("stream", "count", rate=RATE)
    net.p("noise", "random", rate=noise_rate)
    net.chain("noise", net.p("scale", "map"), net.p("pair", "zip") + ".1")
    net.chain("stream", "pair", net.p("out", "sink"))
    return net


def look(cluster, job):
    """Its verdict, and how many seconds of its stream are not saved yet."""
    status = cluster.status(job)
    return status["verdict"], time.time() - status["origin"] - status["sinks"]["out"][
        "saved_bytes"
    ] / 8 / RATE


with Cluster() as cluster:
    cluster.worker()
    cluster.submit(joined("control", RATE))
    cluster.submit(joined("job", None))
    time.sleep(45)
    (control, _), (found, late) = look(cluster, "control"), look(cluster, "job")
if control["health"] != "healthy" or late > 5:
    print(f"the control failed: {control}, and the job is {late:.1f} s late")
    sys.exit(2)
verdict(
    found["health"] not in ("falling_behind", "catching_up"),
    f"a job whose output is {late:.1f} s old is {found['health']} {found['reasons']}",
)
