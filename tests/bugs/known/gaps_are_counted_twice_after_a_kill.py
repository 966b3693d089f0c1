"""An antenna loses every other frame for 14 s. A job is then submitted with a start before that, so 700 gaps are logged at once.
Its workers are killed just as etcd has taken that event, and restart.

docs/live.md: "`gap` events count every missing byte once". Right: their `gap_bytes` add up to the zeros. Control: there is no kill.
"""

import threading

from _harness.etcd import Etcd
from _harness.proxy import Proxy
from antennas._nights import *

SECONDS, is_logged = 14, threading.Event()

with Cluster(3) as cluster:

    def strike():
        if not IS_CONTROL and not is_logged.is_set():
            cluster.signal(signal.SIGKILL, 0, 1, 2)
        is_logged.set()

    proxy = Proxy(
        Etcd(cluster).start().port,
        lambda data: strike if b"no holder had packets" in data and not is_logged.is_set() else None,
    )
    cluster.kahn("init", "--etcd", proxy.url)
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    start = int(time.time()) + 3
    cluster.send(
        routes,
        start,
        lambda station, second, to: (
            None if station == 0 and 0 <= second < SECONDS and round(second * FPS) % 2 else 0
        ),
    )
    sleep_until(start + SECONDS + 3)
    cluster.submit("night", [0], start, SECONDS)
    require(is_logged.wait(30), "no gap was logged")
    if not IS_CONTROL:
        cluster.kill(0, 1, 2)
        cluster.start_all()
    require(cluster.finishes("night", 60), "the job did not finish")
    time.sleep(8)
    zeros, _ = cluster.judge("night", 0, start)
    counts = [event["gap_bytes"] for event in cluster.events("night") if event["event"] == "gap"]
    verdict(
        sum(counts) != len(zeros) * FRAME
        and f"events count {counts} bytes, and {len(zeros) * FRAME} are missing",
        "each byte is counted once",
    )
