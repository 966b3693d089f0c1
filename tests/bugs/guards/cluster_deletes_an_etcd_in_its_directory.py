"""A store machine keeps etcd in DATA/etcd and MinIO in DATA/minio, as docs/deployment.md has it. A job has acknowledged input and saved output.
The servers are stopped, and somebody runs `kahn cluster DATA`, whose help says "A cluster that is there goes on".
Right: whether that command refuses the directory or uses it, the store's own servers afterwards still have the job and its output.
The control gives `kahn cluster` another directory."""

import signal
from pathlib import Path

from _health import CONTROL, KAHN, Site, conclude, network, until

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.processes import end

INPUT = bytes(range(256)) * 64

with Site() as site:
    etcd, minio = Etcd(site, "data/etcd").start(), Minio(site, "data/minio").start()
    site.store = "s3://kahn/array"
    site.call("init", "--etcd", etcd.url)
    worker = site.launch_worker()
    processes = {"feed": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["feed>out"])))
    site.call("feed", "night", "feed", input=INPUT)
    site.call("wait", "night")
    assert site.call("cat", "night", "out").stdout == INPUT
    end(worker, etcd.child, minio.child, how=signal.SIGTERM)

    sizes = ["--workers", 1, "--threads", 1, "--memory", "256MiB", "--disk-size", "300MiB"]
    cluster = site.launch(KAHN, "cluster", "elsewhere" if CONTROL else "data", *sizes)
    until(lambda: cluster.poll() is not None or "are up" in Path(cluster.log).read_text(), 90, "cluster")
    print("kahn cluster said:", Path(cluster.log).read_text().strip())
    if cluster.poll() is None:
        end(cluster, how=signal.SIGTERM)

    etcd.child = site.launch(*etcd.line())
    until(lambda: "ready to serve" in Path(etcd.child.log).read_text(), 40, "etcd")
    minio.start()
    # `kahn cluster` may have given etcd a password. It is tried too, so that only a true loss counts.
    settings = site.dir / "data/environment"
    lines = settings.read_text().splitlines() if settings.exists() else []
    login = dict(line[7:].split("=") for line in lines if line.startswith("export KAHN_ETCD_"))
    reads = [
        site.call("cat", "night", "out", check=False, may_time_out=True, timeout=20, env=env)
        for env in [{}, login]
    ]
conclude(
    all(read.stdout != INPUT for read in reads),
    f"`kahn cluster` deleted the store's log, with no word: cat exits {reads[-1].returncode}: {reads[-1].said}",
    "the store's output is still there",
)
