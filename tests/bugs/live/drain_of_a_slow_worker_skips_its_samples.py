"""An antenna is mapped to other workers while a cancelled night keeps its samples, and two of its old holders are lost. The operator drains
the third, which has the only copy, and which stands still for 2 s just then, as a sick machine does. `drain` takes a worker that doesn't
answer within a second for one with no disk, checks nothing, and exits 0. Its machine is then retired.
Right: `drain` exits 1, or waits until others have the samples, as it does if the worker answers at once."""

import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, SECOND, Cluster, comes_true, verdict

KEPT = 20


def trial(pause):
    with Cluster(6, start=False) as cluster:
        # So the leader and its standby are among those that stay.
        for count, numbers in (3, [3, 4, 5]), (6, [0, 1, 2]):
            cluster.start(*numbers)
            cluster.await_workers(count)
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
        time.sleep(2)
        start = int(time.time()) + 1
        cluster.submit("night", [0], start, KEPT)
        cluster.kahn("cancel", "night")
        durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
        assert comes_true(lambda: durable() == KEPT * SECOND, 60)
        cluster.kill(1, 2)
        cluster.wipe(1, 2)
        antennas.routes = cluster.map({0: [3, 4, 5]})
        if pause:
            cluster.signal(signal.SIGSTOP, 0)
            threading.Timer(pause, cluster.signal, [signal.SIGCONT, 0]).start()
        drain = cluster.kahn("drain", f"127.0.0.1:{cluster.ports[0]}", check=False, timeout=90)
        cluster.submit("night", [0], start, KEPT)
        cluster.reaches("night", "finished", 20)
        count, zeros, wrong = cluster.judge("night", 0, start)
        story = f"{KEPT} s were durable, drain exits {drain.returncode}, and the night then saves "
        story += f"{(count - len(zeros + wrong)) / FPS} s ({cluster.status('night')['cause']})"
    print(f"a pause of {pause} s: {story}\n", end="", flush=True)
    return None if (count, zeros, wrong) == (KEPT * FPS, [], []) else story


with ThreadPoolExecutor(2) as pool:
    control, wrong = pool.map(trial, [0, 2])
if control:
    sys.exit(2)
verdict(wrong, "the drain left the night its samples")
