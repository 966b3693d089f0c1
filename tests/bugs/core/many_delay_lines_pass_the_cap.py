"""Hundreds of slow streams each wait in a delay line of some 20 KiB, behind a loop, with no fault. Every checkpoint adds a piece to
each line's list, the lists are copied several times over, and no budget counts them. So the worker passes `--memory`, further and
further. Right: it stays under it, as it does when a larger backlog stands still. It takes three to four minutes."""

import sys
import time

from _core import Cluster, Net, verdict

LINES, MEMORY, SECONDS = 420, 64, 270


def delay_lines(burst, rate):
    """Each line gets `burst` tokens of 8 bytes at once, and then `rate` a second."""
    net = Net()
    net.c(net.p("burst", "count", tokens=burst * LINES), "both.0")
    net.c(net.p("slow", "count", rate=rate * LINES), "both.1")
    net.p("both", "gather", counts=[burst * LINES, 10**12])
    net.chain("both", net.p("hash", "zip"), net.p("again", "fork"), net.p("lanes", "deal"))
    net.c("again.1", "hash.1", initial=list(range(100)))
    net.c(net.p("clock", "count", rate=10), net.p("ticks", "sink"))
    for i in range(LINES):
        net.c(f"lanes.{i}", net.p(f"split{i}", "fork"))
        later, pair = net.p(f"later{i}", "slice", skip=10000), net.p(f"pair{i}", "zip")
        net.chain(f"split{i}", later, pair, net.p(f"out{i}", "sink"))
        net.c(f"split{i}.1", f"{pair}.1")
    return net


with Cluster() as standing, Cluster() as flowing:
    for cluster, net in (standing, delay_lines(2400, 1e-6)), (flowing, delay_lines(2100, 2)):
        cluster.worker(f"{MEMORY}MiB")
        cluster.submit(net)
    for _ in range(SECONDS // 5):
        time.sleep(5)
        control, peak = (cluster.peaks()[0] / (1 << 20) for cluster in (standing, flowing))
        print(f"the peak is {peak:.1f} MiB, and the control's {control:.1f} MiB", flush=True)
        if peak > MEMORY * 1.03:
            break
    states = [cluster.status()["state"] for cluster in (standing, flowing)]
if control > MEMORY or states[0] != "running":
    print(f"the control failed: {states}")
    sys.exit(2)
verdict(
    peak <= MEMORY and states[1] == "running",
    f"a worker of {MEMORY} MiB reached {peak:.1f} MiB, and its job is {states[1]}",
)
