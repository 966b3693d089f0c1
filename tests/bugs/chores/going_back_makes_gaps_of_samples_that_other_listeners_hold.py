"""A store is backed up. Its antenna is then mapped to three other workers, and a night saves two seconds. The store goes back to the
backup, with every disk in place, and gets the new map again. A job then asks for the same two seconds.

docs/live.md: a released block "never changes", and a gap is what "no listener hears". Right: the job reads the samples.
With --control the store does not go back."""

import shutil
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, Cluster, comes_true, spans, verdict

SECONDS = 2


def night(cluster, name):
    """Returns its start, once it has finished with no gap."""
    for attempt in range(5):
        start = int(time.time()) + 2
        cluster.submit(f"{name}-{attempt}", [0], start, SECONDS)
        assert cluster.reaches(f"{name}-{attempt}", "finished", 60)
        if cluster.judge(f"{name}-{attempt}", 0, start) == (SECONDS * FPS, [], []):
            return start
    raise TimeoutError("every night has gaps")


with Cluster(6) as cluster:
    cluster.map({0: [0, 1, 2]})
    cluster.antennas({0: cluster.ports})
    night(cluster, "monday")
    cluster.kill(*range(6))
    cluster.execute("cp", "-a", cluster.store, "backup")
    cluster.start(*range(6))
    cluster.await_workers(6)
    cluster.map({0: [3, 4, 5]})
    start = night(cluster, "tuesday")

    cluster.kill(*range(6))
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.store)
        cluster.execute("cp", "-a", "backup", cluster.store)
        cluster.kahn("init", "--restored", "--take-over")
    cluster.start(*range(6))
    cluster.await_workers(6)
    # An operator takes longer than this to notice the old map.
    comes_true(
        lambda: cluster.kahn("dump", "now", "--from", -1, "--seconds", 1, check=False).returncode == 0, 30
    )
    cluster.map({0: [3, 4, 5]})
    cluster.submit("again", [0], start, SECONDS)
    cluster.reaches("again", "finished failed", 40)
    count, zeros, wrong = cluster.judge("again", 0, start)
    verdict(
        (count, zeros, wrong) != (SECONDS * FPS, [], [])
        and f"the job has {count} frames, with zeros at {spans(zeros)} and others at {spans(wrong)}, though three disks have them all",
        "the job has every frame",
    )
