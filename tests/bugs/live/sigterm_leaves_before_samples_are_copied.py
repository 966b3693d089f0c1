"""An antenna has just been mapped to other workers, while a cancelled night keeps its samples. Its three old listeners get SIGTERM.
Right: they leave only once the night can do without them."""

import signal
import time

from _live import Cluster, comes_true, verdict

with Cluster(6) as cluster:
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    antennas.routes = {0: cluster.ports}
    time.sleep(2)
    start = int(time.time()) + 1
    cluster.submit("night", [0], start, 30)
    assert comes_true(lambda: cluster.saved_seconds("night") >= 1, 30)
    cluster.kahn("cancel", "night")
    time.sleep(8)
    cluster.map({0: [3, 4, 5]})
    for number in range(3):
        cluster.kill(number, how=signal.SIGTERM)
    cluster.submit("night", [0], start, 30)
    goes_on = comes_true(lambda: cluster.saved_seconds("night") >= 12, 40)
    verdict(
        not goes_on and f"the night is stuck: {cluster.status('night')['cause']}", "the night has its samples"
    )
