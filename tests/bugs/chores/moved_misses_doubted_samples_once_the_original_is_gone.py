"""A night has doubted samples in the store. The store is moved, and loses those on the way. The original is gone.

docs/backups.md: `init --moved` "refuses an old or partial copy". Right: it is refused. With --control it loses the job's output."""

import shutil
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, Etcd, comes_true, verdict

with Cluster(3, start=False) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    antennas = cluster.antennas(cluster.map({station: [0, 1, 2] for station in range(3)}))
    cluster.submit("night", range(3), int(time.time()) + 2)
    assert comes_true(lambda: cluster.saved_seconds("night") > 2, 60)
    antennas.ahead = {0: 1}
    assert comes_true(lambda: list(Path(cluster.store).glob("objects/jobs/*/doubted/0/*")), 90)
    cluster.kill(0, 1, 2)

    moved = cluster.dir / "moved"
    cluster.execute("cp", "-a", cluster.store, moved)
    shutil.rmtree(cluster.store)
    (lacking,) = moved.glob(f"objects/jobs/*/{'output' if '--control' in sys.argv else 'doubted'}")
    shutil.rmtree(lacking)
    is_taken = cluster.kahn("init", "--store", moved, "--moved", check=False).returncode == 0
    verdict(is_taken and f"`--moved` takes a store that lacks `{lacking.name}`", "it is refused")
