"""An antenna's three disks are destroyed, and the night that keeps their samples is given up. A second job is then submitted with the
same start, as after a night that has failed, and the stretch is dumped.

Right: the second job is refused, or gets a `lost` event too. With --control it is submitted just before `give-up`."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import SECOND, Cluster, comes_true, spans, verdict

KEPT = 2

with Cluster(6) as cluster:
    cluster.map({0: [0, 1, 2]})
    cluster.antennas({0: cluster.ports})
    start = int(time.time()) + 3
    cluster.submit("night", [0], start, KEPT)
    cluster.kahn("cancel", "night")
    durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
    assert comes_true(lambda: durable() == KEPT * SECOND, 40)
    second = lambda: cluster.submit("second", [0], start, KEPT, check=False)
    time.sleep(1)
    cluster.kill(0, 1, 2)
    cluster.wipe(0, 1, 2)
    submitted = second() if "--control" in sys.argv else None
    cluster.await_workers(3)
    cluster.map({0: [3, 4, 5]})
    assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 40, 1)
    assert cluster.events("night", "lost")

    submitted = submitted or second()
    if submitted.returncode:
        verdict(None, f"the second job is refused: {submitted.said}")
    assert cluster.reaches("second", "finished", 40), cluster.status("second")
    told = lambda: cluster.events("second", "lost") or cluster.events("second", "gap")
    causes = [(event["event"], event["cause"]) for event in comes_true(told, 10)]
    zeros = cluster.judge("second", 0, start)[1]
    dump = cluster.kahn("dump", "dump", "--from", start, "--seconds", KEPT, check=False)
    print(f"events: {causes}\ndump: {dump.returncode}, {dump.said}")
    verdict(
        zeros
        and not cluster.events("second", "lost")
        and f"the second job saved zeros at {spans(zeros)} with no `lost` event, but {causes}",
        "the second job has a `lost` event",
    )
