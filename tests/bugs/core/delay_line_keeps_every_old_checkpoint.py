"""A slow stream waits in a delay line, behind a process with a state of 1 MiB. Each checkpoint saves the few new tokens in one object
with all states and its whole list of pieces, and that object is kept for as long as those tokens wait. So no old checkpoint is
collected: a backlog of 1 MiB takes fifty times that in the store, and an hour's delay would take many gigabytes.
Right: checkpoints take a small multiple of the states and the backlog, as they do with a short delay."""

import sys
import time
from pathlib import Path

from _core import Cluster, Net, verdict

MIB, RATE, TOKEN, SECONDS = 1 << 20, 5, 2048, 70
NEEDED = 2 * MIB + 2 * RATE * TOKEN * SECONDS


def delayed(name, tokens):
    net = Net(name)
    for port in 0, 1:
        net.c(net.p(f"source{port}", "count", size=MIB, rate=RATE, start=port, step=2), f"both.{port}")
    net.chain(net.p("both", "merge"), net.p("small", "map", size=TOKEN), net.p("split", "fork"))
    net.chain("split", net.p("later", "slice", skip=tokens), net.p("pair", "zip"), net.p("out", "sink"))
    net.c("split.1", "pair.1")
    net.chain("split.2", net.p("value", "map"), net.p("values", "sink"))
    return net


def checkpoint_mib(cluster, job):
    total = 0
    for path in Path(cluster.store).glob(f"objects/jobs/{job}-*/checkpoints/*"):
        try:
            total += path.stat().st_size
        except FileNotFoundError:
            pass
    return total / MIB


with Cluster() as cluster:
    cluster.worker()
    cluster.submit(delayed("control", 2))
    cluster.submit(delayed("job", 2 * RATE * 3600))
    for _ in range(SECONDS // 10):
        time.sleep(10)
        control, found = checkpoint_mib(cluster, "control"), checkpoint_mib(cluster, "job")
        print(f"checkpoints take {found:.0f} MiB, and the control's {control:.0f} MiB", flush=True)
    states = [cluster.status(job)["state"] for job in ("control", "job")]
if control * MIB > 4 * NEEDED or states != ["running"] * 2:
    print(f"the control failed: {states}")
    sys.exit(2)
verdict(
    found * MIB <= 8 * NEEDED,
    f"after {SECONDS} s, checkpoints take {found:.0f} MiB for at most {NEEDED / MIB:.1f} MiB of states and backlog",
)
