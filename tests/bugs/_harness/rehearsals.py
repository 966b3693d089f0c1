"""`kahn cluster`, in a network namespace of its own."""

import shlex

from _harness.waits import until

PORT = 7700


def start_cluster(site, binary, folder):
    """Returns the cluster's process, and its clients' settings."""
    flags = ["--port", PORT, "--workers", 1, "--threads", 1, "--memory", "256MiB"]
    cluster = site.launch(binary, "cluster", folder, *flags)
    until(lambda: "are up" in cluster.log.read_text() or cluster.poll() is not None, 90, "a cluster starts")
    assert cluster.poll() is None, cluster.log.read_text()
    lines = map(shlex.split, (site.dir / folder / "environment").read_text().splitlines())
    return cluster, dict(line[1].split("=", 1) for line in lines if line[0] == "export")
