"""From 5 s on, an antenna's packets reach only one listener, which is out of reach (paused). The observation rightly waits for it.

A plain `stop`, as `dawn` gives it, says that nothing feeds the antenna, and makes the rest of its night a gap for good. The
listener is back 15 s later with every frame. Control: it is back before the stop.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FPS, KAHN, Cluster, comes_true, spans, until, verdict

CUT_AT, STOP_AT = 5, 20


def trial(stops_first):
    """The frames that are gaps in the night, though a later job reads them."""
    with Cluster(4) as cluster:
        listeners = {0: [0, 1, 2], 1: [0, 1, 3]}
        antennas, start = cluster.antennas(cluster.map(listeners)), int(time.time()) + 5
        array, far = cluster.array_file(listeners), cluster.ports[3]
        date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
        cluster.kahn(
            "observe", "--array", array, "--channels", 64, "--name", "night", "--start", date, "--submit"
        )
        until(start + CUT_AT)
        antennas.loses = lambda station, frame, port: station == 1 and port != far
        cluster.signal(signal.SIGSTOP, 3)
        until(start + STOP_AT)
        print("before the stop:", cluster.status("night").get("cause"))
        if stops_first:
            stop = cluster.spawn([KAHN, "stop", "night"], "stop")
            comes_true(lambda: stop.poll() is not None, 15)
        cluster.signal(signal.SIGCONT, 3)
        antennas.loses = lambda *_: False
        cluster.submit("later", [1], start, STOP_AT)
        assert cluster.reaches("later", "finished", 40)
        if not stops_first:
            stop = cluster.spawn([KAHN, "stop", "night"], "stop")
        print(f"stop exited {stop.wait(60)}: {cluster.log('stop')!r}")
        time.sleep(5)
        count, zeros, wrong = cluster.judge("later", 1, start)
        assert not wrong and len(zeros) < 3 * FPS
        return sorted(set(cluster.reported("night", 1)) & set(range(count)) - set(zeros))


with ThreadPoolExecutor() as pool:
    control, lost = pool.map(trial, [False, True])
if control:
    print(f"the control lost {spans(control)}")
    sys.exit(2)
verdict(lost and f"the night has zeros at {spans(lost)}, which a listener has", "the night has every frame")
