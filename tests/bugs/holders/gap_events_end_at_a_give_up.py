"""All three holders of an antenna lose their disks while its gap events lag behind the job's checkpoint. `give-up` lets the job go on.

The lost blocks before the checkpoint stay lost, so no later gap of any antenna is logged for two minutes. Then that antenna's are
passed over for good: the outage, and a later silence that its new holders have. Control: the disks are whole. It takes three minutes.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FPS, FRAME, Cluster, comes_true, spans, verdict
from _losses import lost_frames


def trial(wipes):
    with Cluster(4) as cluster:
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [3, 0, 1]}))
        start = int(time.time()) + 3
        antennas.loses = lambda station, frame, port: station == 0 and frame >= (start + 1) * FPS
        cluster.submit("night", [0, 1], start)

        def has_used_unlogged_gaps():
            trimmed = cluster.status("night")["live_sources"]["antenna_0"]["trimmed"]
            return trimmed // FRAME > max(cluster.reported("night", 0), default=trimmed) + FPS

        comes_true(has_used_unlogged_gaps, 60)
        cluster.kill(0, 1, 2)
        if wipes:
            cluster.wipe(0, 1, 2)
        cluster.start(0, 1, 2)
        time.sleep(2)
        antennas.loses = lambda *_: False
        time.sleep(8)
        if wipes:
            assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 20)
        antennas.loses = lambda station, frame, port: station == 0
        time.sleep(2)
        antennas.loses = lambda *_: False
        end = time.time() - start + 2
        assert comes_true(lambda: cluster.saved_seconds("night") > end, 40), "the job did not go on"
        cluster.kahn("stop", "night")
        _, zeros, wrong = cluster.judge("night", 0, start)
        assert not wrong
        # The outage is part of what is lost, and the later silence is not.
        lost = set(lost_frames(cluster, "night", 0))
        assert bool(lost) == wipes and zeros[-1] not in lost
        zeros = set(zeros) - lost
        untold = lambda: sorted(zeros - set(cluster.reported("night", 0)))
        comes_true(lambda: time.sleep(2) or not untold(), 135)
        print(f"disks lost: {wipes}; last gap event: {cluster.events('night', 'gap')[-1]['cause']}")
        return untold()


with ThreadPoolExecutor() as pool:
    control, untold = pool.map(trial, [False, True])
if control:
    print(f"the control has gaps with no event: {spans(control)}")
    sys.exit(2)
verdict(untold and f"no event places the saved zeros at {spans(untold)}", "events place every zero")
