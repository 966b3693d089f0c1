"""A store is backed up, and a night then saves two seconds. The disks go round, and the store goes back to the backup. A job then
asks for the same two seconds.

docs/promises.md: a job "whose start is gone is refused". docs/live.md: a gap is what "no listener hears". Right: the job is refused,
waits, or has a `lost` event. With --control the store does not go back."""

import shutil
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, comes_true, spans, verdict

SECONDS, STATIONS = 2, range(12)


def night(cluster, name):
    start = int(time.time()) + 2
    cluster.submit(name, [0], start, SECONDS)
    assert cluster.reaches(name, "finished", 60)
    assert not cluster.judge(name, 0, start)[2]
    return start


def is_gone(cluster, second):
    words = "dump", f"dump-{time.monotonic()}", "--from", second, "--seconds", 1, "--stations", 0
    return "no longer hold" in cluster.kahn(*words, check=False).said


with Cluster(3, ["--disk-size", "16MiB"]) as cluster:
    cluster.antennas(cluster.map({station: [0, 1, 2] for station in STATIONS}))
    night(cluster, "monday")
    cluster.kill(0, 1, 2)
    cluster.execute("cp", "-a", cluster.store, "backup")
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    start = night(cluster, "tuesday")
    assert comes_true(lambda: is_gone(cluster, start + SECONDS), 120, 1)

    cluster.kill(0, 1, 2)
    if "--control" not in sys.argv:
        shutil.rmtree(cluster.store)
        cluster.execute("cp", "-a", "backup", cluster.store)
        cluster.kahn("init", "--restored", "--take-over")
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    night(cluster, "wednesday")
    submitted = cluster.submit("again", [0], start, SECONDS, check=False)
    if submitted.returncode:
        verdict(None, f"the job is refused: {submitted.said}")
    cluster.reaches("again", "finished failed", 40)
    zeros = cluster.judge("again", 0, start)[1]
    verdict(
        zeros
        and not cluster.events("again", "lost")
        and f"the job is taken, and saves zeros at {spans(zeros)} with no `lost` event",
        "the job has no untold zeros",
    )
