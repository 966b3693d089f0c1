"""etcd's snapshot is taken early in a night whose samples the workers hold. The job takes more checkpoints, and frees samples. Then the
snapshot is put back, with `init --restored`. Right: the job goes on, and keeps every byte that it had saved."""

import shutil
import subprocess
import time

from _live import FPS, Cluster, comes_true, verdict

SECONDS = 30

with Cluster(3, etcd=True) as cluster:
    flags = dict(zip(cluster.etcd_line[1::2], cluster.etcd_line[2::2]))
    snapshot = lambda *words: subprocess.run(
        ["etcdctl", "--endpoints", flags["--listen-client-urls"], "snapshot", *words],
        cwd=cluster.folder,
        env=cluster.env | {"ETCDCTL_API": "3"},
        capture_output=True,
        check=True,
    )
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 3
    cluster.submit("night", [0], start, SECONDS)
    freed = lambda: cluster.status("night")["live_sources"]["antenna_0"]["trimmed"]
    assert comes_true(freed, 60), "nothing is freed"
    snapshot("save", "snapshot.db")
    early = cluster.saved_seconds("night")
    assert comes_true(lambda: cluster.saved_seconds("night") > early + 6, 60), "the job stands still"
    before = cluster.saved("night", 0)
    cluster.kill(0, 1, 2)

    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(flags["--data-dir"])
    member = ("--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    snapshot("restore", "snapshot.db", *(f"{flag}={flags[flag]}" for flag in member))
    cluster.spawn(cluster.etcd_line, "etcd")
    assert comes_true(lambda: cluster.kahn("init", "--restored", check=False).returncode == 0, 40)
    cluster.start(0, 1, 2)
    cluster.reaches("night", "finished failed", 90)

    status, (count, zeros, wrong) = cluster.status("night"), cluster.judge("night", 0, start)
    print(f"{count} frames are saved, {len(zeros)} as zeros and {len(wrong)} as other bytes")
    is_right = count == SECONDS * FPS and not wrong and set(zeros) <= set(cluster.reported("night", 0))
    is_right &= cluster.saved("night", 0).startswith(before)
    verdict(not is_right and f"the job is {status['state']}: {status['cause']}", "the night went on")
