"""An antenna reaches only a listener that is paused and then dies, so the night waits for that one. The operator maps the antenna to
others, after it has come back to them, or before.
Right: "no timeout decides that samples never existed", and no map does. The stretch becomes a gap only at `give-up`."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FPS, Cluster, comes_true, spans, until, verdict


def trial(is_back_first):
    with Cluster(4) as cluster:
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [3, 0, 1]}))
        start = int(time.time()) + 5
        only_its = range((start + 4) * FPS, (start + (9 if is_back_first else 1000)) * FPS)
        antennas.loses = lambda station, frame, port: (
            station == 0 and frame in only_its and port != cluster.ports[2]
        )
        cluster.submit("night", [0], start, 12)
        until(start + 3.7)
        cluster.signal(signal.SIGSTOP, 2)
        until(start + 12)
        cluster.kill(2)
        time.sleep(6)
        assert cluster.status("night")["state"] != "finished", "the night did not wait"
        antennas.routes = cluster.map({0: [0, 1, 3], 1: [3, 0, 1]})
        antennas.loses = lambda *_: False
        if cluster.reaches("night", "finished", 15):
            zeros = spans(cluster.judge("night", 0, start)[1])
            return f"with no `give-up`, the night has zeros at {zeros} (the antenna was back first: {is_back_first})"
        assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 30)
        return "" if cluster.reaches("night", "finished", 60) else "`give-up` did not help"


with ThreadPoolExecutor() as pool:
    verdict("; ".join(filter(None, pool.map(trial, [True, False]))), "the night waited for `give-up`")
