"""A night is cancelled, and the only other job starts a day later. The disks hold 18 s. The night is resumed after 20 s.

Right: it has its first 15 s, since no job needed their room. Control: there is no other job.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "antennas"))
from _nights import IS_CONTROL, Cluster, require

from _harness.antennas import FPS, FRAME, spans
from _harness.verdicts import verdict
from _harness.waits import comes_true, sleep_until

HELD, DAY = 15, 86_400

with Cluster(3, "6MiB") as cluster:
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}), int(time.time()) + 3
    antennas = cluster.send(routes, start)
    cluster.submit("night", routes, start)
    if not IS_CONTROL:
        cluster.submit("tomorrow", routes, start + DAY, 60)
    sleep_until(start + 2)
    cluster.kahn("cancel", "night")
    sleep_until(start + 20)
    cluster.submit("night", routes, start)
    require(
        comes_true(lambda: cluster.saved("night", "out_0") >= HELD * FPS * FRAME, 60, 0.5),
        "it did not resume",
    )
    require(antennas.worst_delay < 0.25, "the sender was late")
    lost = [it for found in cluster.judge("night", 0, start) for it in found if it < HELD * FPS]
    print(*cluster.causes("night"), sep="\n")
    verdict(lost and f"the resumed night is zeros at {spans(lost)}", f"it has its first {HELD} s")
