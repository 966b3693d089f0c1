"""A night has doubted samples in the store. The store is copied in order to move it, and the copy lacks those. Another copy lacks
only the job's `graph`, which a mend needs.

docs/backups.md: `init --moved` "refuses an old or partial copy". Right: both are refused. With --control they lack the job's output."""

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
    etcd.save()

    accepted = []
    for name in "doubted", "graph":
        copy = cluster.dir / f"without-{name}"
        cluster.execute("cp", "-a", cluster.store, copy)
        (lacking,) = copy.glob(f"objects/jobs/*/{'output' if '--control' in sys.argv else name}")
        shutil.rmtree(lacking) if lacking.is_dir() else lacking.unlink()
        etcd.restore()
        if cluster.kahn("init", "--store", copy, "--moved", check=False).returncode == 0:
            accepted.append(name)
    verdict(accepted and f"`--moved` takes copies that lack {accepted}", "both are refused")
