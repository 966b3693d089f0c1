"""A directory store is backed up. Later a cancelled night keeps its samples on the workers' disks. While the store's directory is away,
as when its file system is unmounted, the workers are started on the backup, at its own path and with no `--take-over`.

Right: they refuse the disks, and the night has its samples once the original is back. With --control the original stays in sight."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, SECOND, Cluster, comes_true, spans, verdict

SECONDS, STATIONS = 4, [0, 1]

with Cluster(3, ["--disk-size", "4MiB"]) as cluster:
    original, backup, away = Path(cluster.store), cluster.dir / "backup", cluster.dir / "away"
    routes = cluster.map(dict.fromkeys(STATIONS, (0, 1, 2)))
    cluster.kill(0, 1, 2)
    cluster.execute("cp", "-a", original, backup)

    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    cluster.antennas(routes)
    start = int(time.time()) + 2
    cluster.submit("night", STATIONS, start, SECONDS)
    cluster.kahn("cancel", "night")
    durable = lambda: {it["durable"] for it in cluster.status("night")["live_sources"].values()}
    assert comes_true(lambda: durable() == {SECONDS * SECOND}, 20)
    cluster.kill(0, 1, 2)

    if "--control" not in sys.argv:
        original.rename(away)
        original.mkdir()
    cluster.store = backup
    print(cluster.kahn("init", "--restored").stdout.decode().strip())
    cluster.start(0, 1, 2)
    # The disks hold under 20 s.
    comes_true(lambda: all(it.poll() is not None for it in cluster.workers.values()), 25)
    print("the backup's workers have exited with", [it.poll() for it in cluster.workers.values()])
    cluster.kill(0, 1, 2)

    if away.exists():
        away.rename(original)
    cluster.store = original
    cluster.start(0, 1, 2)
    if comes_true(lambda: all(it.poll() is not None for it in cluster.workers.values()), 3):
        print("the original's worker:", cluster.log("worker0").strip().splitlines()[-1])
        for disk in cluster.disks:
            (disk / "store").unlink()
        cluster.start(0, 1, 2)
    cluster.submit("night", STATIONS, start, SECONDS)
    cluster.reaches("night", "finished failed", 12)
    status, (count, zeros, wrong) = cluster.status("night"), cluster.judge("night", 0, start)
    verdict(
        (count != SECONDS * FPS or zeros or wrong)
        and f"the original's night is {status['state']} with {count} frames, and zeros at {spans(zeros)}: {status['cause']}",
        "the original's night has all of its samples",
    )
