"""`kahn cluster` gives its etcd a password, which etcd does not ask of peers. The folder is open to all, and was made by the last release.
Right: that etcd listens only for clients, no socket is left in the folder, and the folder's job is whole. With --control it is a new one."""

import os
import signal
import subprocess

from _health import CONTROL, KAHN, Site, conclude, network

from _harness.processes import end
from _harness.rehearsals import PORT, start_cluster

INPUT = b"the sky!"

with Site() as site:
    (site.dir / "folder").mkdir(0o755)
    first = KAHN if CONTROL else os.environ["RELEASE_36BDD967"]
    cluster, env = start_cluster(site, first, "folder")
    processes = {"sky": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    site.execute(first, "submit", site.network_file(network("night", processes, ["sky>out"])), env=env)
    site.execute(first, "feed", "night", "sky", input=INPUT, env=env)
    site.execute(first, "wait", "night", env=env)
    end(cluster, how=signal.SIGINT)

    cluster, env = start_cluster(site, KAHN, "folder")
    assert site.execute(KAHN, "cat", "night", "out", env=env).stdout == INPUT
    listeners = subprocess.run(["ss", "-Hltnp"], check=True, capture_output=True, text=True).stdout
    addresses = [line.split()[3] for line in listeners.splitlines() if '"etcd"' in line]
    sockets = [path.name for path in (site.dir / "folder/etcd").iterdir() if path.is_socket()]
conclude(
    addresses != [f"127.0.0.1:{PORT + 1}"] or sockets,
    f"etcd listens at {addresses + sockets}",
    "etcd listens only for clients",
)
