"""A store with etcd is backed up, and a night then saves two seconds. The disks go round. The store's directory and etcd are then
both lost, and the backup is restored on an empty etcd. A job asks for the same two seconds.

docs/backups.md: of the time after the backup, what the listeners no longer have "is zeros, after a `lost` event". Right: the job
is refused, waits, or has such an event. With --control the backup's snapshot of etcd is put back too."""

import shutil
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, Etcd, comes_true, end, spans, verdict

SECONDS, STATIONS = 2, range(12)


def night(cluster, name):
    start = int(time.time()) + 2
    cluster.submit(name, [0], start, SECONDS)
    assert cluster.reaches(name, "finished", 60)
    return start


def is_gone(cluster, second):
    words = "dump", f"dump-{time.monotonic()}", "--from", second, "--seconds", 1, "--stations", 0
    return "no longer hold" in cluster.kahn(*words, check=False).said


def start_workers(cluster):
    cluster.start(0, 1, 2)
    cluster.await_workers(3)


with Cluster(3, ["--disk-size", "16MiB"], start=False) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    start_workers(cluster)
    cluster.antennas(cluster.map({station: [0, 1, 2] for station in STATIONS}))
    night(cluster, "monday")
    cluster.kill(0, 1, 2)
    etcd.save()
    cluster.execute("cp", "-a", cluster.store, "backup")
    start_workers(cluster)
    start = night(cluster, "tuesday")
    assert comes_true(lambda: is_gone(cluster, start + SECONDS), 120, 1)

    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.store)
    cluster.execute("cp", "-a", "backup", cluster.store)
    if "--control" in sys.argv:
        etcd.restore()
    else:
        end(etcd.child)
        shutil.rmtree(etcd.data)
        etcd.start()
    print(cluster.kahn("init", "--restored", "--take-over").said)
    start_workers(cluster)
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
