"""An antenna reaches only a listener that is paused, so the night waits for that one. The operator maps the antenna to others: after the
listener has died and the antenna has come back to them; before it is back; or while the listener is still paused.
Right: "no timeout decides that samples never existed", and no map does. The stretch becomes a gap only at `give-up`."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FPS, Cluster, comes_true, spans, until, verdict


def trial(first, last, dies):
    with Cluster(4) as cluster:
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [3, 0, 1]}))
        start = int(time.time()) + 5
        only_its = range(int((start + first) * FPS), int((start + last) * FPS))
        antennas.loses = lambda station, frame, port: (
            station == 0 and frame in only_its and port != cluster.ports[2]
        )
        cluster.submit("night", [0], start, 12)
        until(start + 3.7)
        cluster.signal(signal.SIGSTOP, 2)
        until(start + 12)
        if dies:
            cluster.kill(2)
        time.sleep(6)
        assert cluster.status("night")["state"] != "finished", "the night did not wait"
        antennas.routes = cluster.map({0: [0, 1, 3], 1: [3, 0, 1]})
        antennas.loses = lambda *_: False
        if cluster.reaches("night", "finished", 15):
            zeros = spans(cluster.judge("night", 0, start)[1])
            return f"with no `give-up`, the night has zeros at {zeros}"
        assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 30)
        return "" if cluster.reaches("night", "finished", 60) else "`give-up` did not help"


with ThreadPoolExecutor() as pool:
    stories = pool.map(trial, [4, 4, 10], [9, 1000, 10.2], [True, True, False])
    verdict("; ".join(filter(None, stories)), "the night waited for `give-up`")
