"""All holders of a night are killed while `kahn watch` is scraped. Prometheus takes a counter that falls for one that has begun anew, and
so finds a night's worth of input, or of gaps, in that minute.
Right: no `_total` of the job's live input is ever lower than before."""

import re
import time
import urllib.request

from _live import KAHN, Cluster, comes_true, free_port, verdict

with Cluster(3) as cluster:
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    antennas.loses = lambda station, frame, port: frame % 10 == 0
    port, opener = free_port(), urllib.request.build_opener(urllib.request.ProxyHandler({}))
    cluster.spawn([KAHN, "watch", "--http", port], "watch")
    assert comes_true(lambda: "watch at" in cluster.log("watch"), 30)
    cluster.submit("night", [0], int(time.time()) + 2)

    def counters():
        text = opener.open(f"http://127.0.0.1:{port}/metrics", timeout=30).read().decode()
        found = re.findall(
            r"^(kahn_(?:job|source)_(?:fed|gap|received)_bytes_total)\S* (\S+)", text, re.MULTILINE
        )
        return {name: float(value) for name, value in found}

    assert comes_true(lambda: cluster.saved_seconds("night") > 10, 60)
    before = comes_true(counters, 20)
    assert len(before) == 4, before
    cluster.kill(0, 1, 2)
    fallen = {}
    for _ in range(10):
        time.sleep(0.5)
        fallen |= {name: (before[name], now) for name, now in counters().items() if now < before[name]}
    cluster.start(0, 1, 2)
    assert comes_true(counters, 60), "the counters did not come back"
    verdict(fallen and f"these fell: {fallen}", "no counter fell")
