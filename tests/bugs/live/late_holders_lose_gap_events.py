"""All workers lose power while an antenna is dead. A spare is back over two minutes before the holders, whose disks are whole.

The spare gives up on the gaps that no event had yet, so the job saves zeros that no `gap` event places or counts.
Control: the holders are back after 10 s. It takes about four minutes.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, FRAME, Cluster, comes_true, spans, verdict


def trial(away):
    with Cluster(4) as cluster:
        routes = cluster.map({0: [0, 1, 2], 1: [0, 1, 2]})
        antennas, start = cluster.antennas(routes), int(time.time()) + 3
        antennas.loses = lambda station, frame, port: station == 1 and frame >= (start + 1) * FPS
        cluster.submit("night", [0, 1], start)

        def has_used_unlogged_gaps():
            trimmed = cluster.status("night")["live_sources"]["antenna_1"]["trimmed"]
            return trimmed // FRAME > max(cluster.reported("night", 1), default=trimmed) + FPS

        comes_true(has_used_unlogged_gaps, 90)
        cluster.kill(0, 1, 2, 3)
        print(f"power cut at {time.time() - start:.1f} s")
        cluster.start(3)
        time.sleep(away)
        cluster.start(0, 1, 2)
        end = time.time() - start + 5
        assert comes_true(lambda: cluster.saved_seconds("night") > end, 60), "the job did not go on"
        cluster.kahn("stop", "night")
        _, zeros, wrong = cluster.judge("night", 1, start)
        assert not wrong
        untold = lambda: sorted(set(zeros) - set(cluster.reported("night", 1)))
        comes_true(lambda: not untold(), 35)
        counted = cluster.status("night")["live_sources"]["antenna_1"]["gap_bytes"]
        print(f"away {away} s: {len(zeros) * FRAME} bytes of zeros, gap_bytes {counted}")
        return untold()


with ThreadPoolExecutor() as pool:
    control, untold = pool.map(trial, [10, 130])
if control:
    print(f"the control has gaps with no event: {spans(control)}")
    sys.exit(2)
verdict(untold and f"no event places the saved zeros at {spans(untold)}", "events place every gap")
