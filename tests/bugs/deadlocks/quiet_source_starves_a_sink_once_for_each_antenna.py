"""Each of 1,200 paced antennas forks to two joins. `late` also reads a live source that nobody feeds, so its 1,200 queues
fill. The sink `out` needs nothing from that source, and memory is plentiful.

Trigger: the number of antennas. Starved queues grow one at a time, at least 5 ms apart, and `out` gets its next token
only when all have. With --control there are 100.

Right: `out` never goes 5 s without a token (6 s here, for saving and polling).
"""

import sys
import time

from _nets import Cluster, Net

from _harness.verdicts import conclude

ANTENNAS, TOKENS = 100 if "--control" in sys.argv else 1200, 60

net = Net(capacity="4KiB")
forks = [net.add("fork", net.add("count", tokens=TOKENS, size=1024, rate=10)) for _ in range(ANTENNAS)]
net.add("sink", net.add("zip", net.add("live", name="quiet"), *forks), name="late")
net.add("sink", net.add("zip", *forks), name="out")


def cpu_seconds(worker):
    return sum(map(int, open(f"/proc/{worker.pid}/stat").read().split()[13:15])) / 100


with Cluster() as cluster:
    cluster.start(2, "2GiB")
    cluster.submit(net, "--workers", 2)
    began, seen, pauses = time.time(), 0, []
    moved = None
    while seen < 8 * TOKENS and time.time() < began + 80:
        time.sleep(0.25)
        if (saved := cluster.saved("j")) > seen:
            pauses += [time.time() - moved] if moved else []
            seen, moved = saved, time.time()
    pauses.append(time.time() - moved)
    growths = [event for event in cluster.events("j") if event["event"] == "grow"]
    print("pauses of over 2 s:", [round(pause, 1) for pause in pauses if pause > 2])
    print(
        f"{len(growths)} growths; the largest stalled_ms is {max(event['stalled_ms'] for event in growths):.0f}"
    )
    print(
        f"the workers used {sum(map(cpu_seconds, cluster.workers)):.1f} s of CPU in {time.time() - began:.0f} s"
    )
conclude(
    max(pauses) > 6,
    f"`out` got no token for {max(pauses):.1f} s, while every process was blocked and memory was free",
    f"the longest pause was {max(pauses):.1f} s",
)
