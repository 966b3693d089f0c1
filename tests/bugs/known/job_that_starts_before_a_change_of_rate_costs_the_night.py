"""The antennas' sample rate is doubled, with `kahn map`. A job at the new rate is then submitted with a start from before that.
Its first samples do not exist. A night runs beside it, on small disks.

docs/promises.md: a job "whose start is gone is refused". Right: it is refused or ends, and the night has every frame.
Control: it starts after the change.
"""

import functools
import operator

from antennas._nights import *

SECONDS = 40

with Cluster(3, "12MiB") as cluster:
    cluster.start_all()
    listeners = {station: [0, 1, 2] for station in range(2)}
    routes, early = cluster.map(listeners), int(time.time()) + 3
    first = cluster.send(routes, early)
    sleep_until(early + 3)
    first.stop()
    cluster.rate *= 2
    cluster.map(listeners)
    start = int(time.time()) + 3
    antennas = cluster.send(routes, start)
    cluster.submit("night", routes, start, SECONDS)
    side = cluster.submit("side", routes, start if IS_CONTROL else early, None, check=False)
    print(f"the side job: exit {side.returncode} {side.said}")

    sleep_until(start + SECONDS)
    has_finished = cluster.finishes("night", 20)
    require(antennas.worst_delay < 0.15, "the sender was late")
    if not side.returncode:
        print(*(cluster.status("side")[key] for key in ("state", "cause")))
    lost = functools.reduce(operator.iadd, cluster.judge("night", 0, start), [])
    verdict(
        (lost or not has_finished)
        and f"the job was accepted, and the night beside it is zeros at {spans(lost)}",
        "the night has every frame",
    )
