"""`status` never gives fewer `durable` bytes of an antenna than it gave before; it gives null while that is unknown.

All three holders are killed and restarted, with their disks. The control only watches.
"""

import random
import threading
import time

from _leads_live import Cluster, comes_true, verdict

STATIONS = range(4)

with Cluster(3) as cluster:
    cluster.antennas(cluster.map({station: [0, 1, 2] for station in STATIONS}))
    cluster.submit("night", STATIONS, int(time.time()) + 3)
    assert comes_true(lambda: cluster.saved_seconds("night") > 1, 30)
    falls, is_over = [], threading.Event()

    def watch():
        most = {}
        while not is_over.is_set():
            for name, source in cluster.status("night")["live_sources"].items():
                if (durable := source["durable"]) is not None:
                    if durable < most.get(name, 0):
                        falls.append(f"{name} from {most[name]} to {durable} bytes")
                    most[name] = max(durable, most.get(name, 0))

    watchers = [threading.Thread(target=watch, daemon=True) for _ in range(3)]
    for watcher in watchers:
        watcher.start()
    time.sleep(5)
    assert not falls, "the control failed"
    for _ in range(14):
        time.sleep(random.random() / 2)
        cluster.kill(0, 1, 2)
        cluster.start(0, 1, 2)
        saved = cluster.saved_seconds("night")
        assert comes_true(lambda saved=saved: cluster.saved_seconds("night") > saved + 1.5, 40)
        if falls:
            break
    is_over.set()
    for watcher in watchers:
        watcher.join()
verdict(falls and f"`durable` fell: {falls[0]}", "`durable` never fell")
