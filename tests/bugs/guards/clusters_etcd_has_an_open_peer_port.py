"""`kahn cluster` gives its etcd a password, which etcd does not ask of peers. The folder is open to all, and was made by the last release.
Right: that etcd listens only for clients, no socket is left in the folder, and the folder's job is whole. With --control it is a new one."""

import os
import shlex
import signal
import subprocess

from _health import CONTROL, KAHN, Site, conclude, network, until

from _harness.processes import end

PORT, INPUT = 7700, b"the sky!"


def start(site, binary):
    flags = ["--port", PORT, "--workers", 1, "--threads", 1, "--memory", "256MiB"]
    cluster = site.launch(binary, "cluster", "folder", *flags)
    until(lambda: "are up" in cluster.log.read_text() or cluster.poll() is not None, 90, "a cluster starts")
    assert cluster.poll() is None, cluster.log.read_text()
    lines = map(shlex.split, (site.dir / "folder/environment").read_text().splitlines())
    return cluster, dict(line[1].split("=", 1) for line in lines if line[0] == "export")


with Site() as site:
    (site.dir / "folder").mkdir(0o755)
    first = KAHN if CONTROL else os.environ["RELEASE_36BDD967"]
    cluster, env = start(site, first)
    processes = {"sky": {"kind": "live", "size": 8}, "out": {"kind": "sink"}}
    site.execute(first, "submit", site.network_file(network("night", processes, ["sky>out"])), env=env)
    site.execute(first, "feed", "night", "sky", input=INPUT, env=env)
    site.execute(first, "wait", "night", env=env)
    end(cluster, how=signal.SIGINT)

    cluster, env = start(site, KAHN)
    assert site.execute(KAHN, "cat", "night", "out", env=env).stdout == INPUT
    listeners = subprocess.run(["ss", "-Hltnp"], check=True, capture_output=True, text=True).stdout
    addresses = [line.split()[3] for line in listeners.splitlines() if '"etcd"' in line]
    sockets = [path.name for path in (site.dir / "folder/etcd").iterdir() if path.is_socket()]
conclude(
    addresses != [f"127.0.0.1:{PORT + 1}"] or sockets,
    f"etcd listens at {addresses + sockets}",
    "etcd listens only for clients",
)
