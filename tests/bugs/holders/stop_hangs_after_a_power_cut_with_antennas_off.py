"""All workers lose power, and the antennas stay off. One holder returns 12 s after the others, with its whole disk.

The stretch that was in doubt meanwhile is never decided, since no listener knows the time. So `stop` never ends, and the job
asks for listeners that are all back. `give-up` doesn't help. Control: all workers return together.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FPS, KAHN, Cluster, comes_true, until, verdict

END = 6


def trial(late_by):
    with Cluster(4) as cluster:
        antennas, start = cluster.antennas(cluster.map({0: [0, 1, 2]})), int(time.time()) + 3
        cluster.submit("night", [0], start)
        until(start + END)
        assert comes_true(lambda: cluster.saved_seconds("night") > 1, 20)
        cluster.kill(0, 1, 2, 3)
        antennas.stop()
        cluster.start(0, 1, 3)
        time.sleep(late_by)
        cluster.start(2)
        cluster.await_workers(4)
        time.sleep(3)
        stop = cluster.spawn([KAHN, "stop", "night", "--fill-gaps"], "stop")
        if comes_true(lambda: stop.poll() is not None, 40) and cluster.reaches("night", "finished", 10):
            count, zeros, wrong = cluster.judge("night", 0, start)
            assert not wrong and min([count, *zeros]) >= (END - 1) * FPS
            return None
        cause = cluster.status("night").get("cause")
        code = cluster.kahn("give-up", "night", check=False).returncode
        cluster.reaches("night", "finished", 15)
        print(f"`give-up` exited {code}, and 15 s later the job is {cluster.status('night')['state']}")
        return cause or "no cause"


with ThreadPoolExecutor() as pool:
    control, cause = pool.map(trial, [0, 12])
if control:
    print(f"the control failed: {control}")
    sys.exit(2)
verdict(cause and f"every worker is back, and `stop` has not ended after 40 s: {cause}", "the night ends")
