"""A job is cancelled, and its later samples fill two thirds of disks that hold 45 s. Around then a listener of a running
night and a spare are paused for 13 s. That listener alone hears 2 s of frames.

Right: the stopped job's later samples give way, and the night has every frame. Control: there is no stopped job.
"""

import json
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "antennas"))
from _nights import IS_CONTROL, Cluster, require

from _harness.antennas import spans
from _harness.verdicts import verdict
from _harness.waits import sleep_until

PAUSED, WOKEN = 27, 40

with Cluster(5, "12MiB") as cluster:
    cluster.start_all()
    listeners = {0: [0, 1, 2], 1: [0, 1, 2]}
    routes = cluster.map(listeners)
    spares = json.loads(cluster.kahn("map", "--array", cluster.array_file(listeners), "--json").stdout)[
        "spares"
    ]
    # The last spare sees to stopped jobs. Without its pause, the loss comes in about one run of three.
    rack, start = [2, cluster.ports.index(int(spares[-1].split(":")[1]))], int(time.time()) + 3

    def delay(station, second, to):
        return None if PAUSED + 0.5 < second < PAUSED + 2.5 and to != cluster.ports[2] else 0

    antennas = cluster.send(routes, start, delay=delay)
    cluster.submit("night", routes, start, WOKEN + 2)
    if not IS_CONTROL:
        cluster.submit("first", routes, start)
        sleep_until(start + 2)
        cluster.kahn("cancel", "first")
    sleep_until(start + PAUSED)
    cluster.signal(signal.SIGSTOP, *rack)
    sleep_until(start + WOKEN)
    cluster.signal(signal.SIGCONT, *rack)
    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.25, "the sender was late")
    lost = sorted(
        {it for station in routes for found in cluster.judge("night", station, start) for it in found}
    )
    print(*cluster.causes("night"), sep="\n")
    verdict(lost and f"the running night is zeros at {spans(lost)}", "the night has every frame")
