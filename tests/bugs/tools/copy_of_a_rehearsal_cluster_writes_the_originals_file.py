"""A job of `kahn cluster` writes its fed lines to a file. The cluster is stopped, its folder is copied, and both are started, the
copy on another port. The copy is fed a test line, and then the original its next real line.

Right: the file has only the original's lines, and its job finishes. With --control the copy is not started."""

import os
import shlex
import signal
import socket
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.ports import free_port
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

FIRST, SECOND, TEST = b"real 01\n", b"real 02\n", b"TESTING\n"


def free_row(length=5):
    while True:
        first = free_port()
        try:
            for port in range(first, first + length):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            pass


def start(site, folder, port):
    """Returns the cluster's process, and its clients' settings."""
    flags = ["--port", port, "--workers", 1, "--threads", 1, "--memory", "256MiB"]
    cluster = site.launch(KAHN, "cluster", folder, *flags)
    until(lambda: "are up" in cluster.log.read_text() or cluster.poll() is not None, 90, "a cluster starts")
    lines = map(shlex.split, (site.dir / folder / "environment").read_text().splitlines())
    return cluster, dict(line[1].split("=", 1) for line in lines if line[0] == "export")


with Site() as site:
    site.env |= {"KAHN_OWNER": str(os.getpid())}
    file, port = site.dir / "lines.txt", free_row()
    processes = {"lines": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    cluster, original = start(site, "original", port)
    site.call("submit", site.network_file(network("log", processes, ["lines>out"])), env=original)
    site.call("feed", "log", "lines", "--keep-open", input=FIRST, env=original)
    until(lambda: file.exists() and file.read_bytes() == FIRST, 30, "the first line is written")
    end(cluster, how=signal.SIGINT)

    site.execute("cp", "-a", "original", "copy")
    cluster, original = start(site, "original", port)
    assert cluster.poll() is None, cluster.log.read_text()
    # So that the original has gone on from its checkpoint before the copy does.
    until(lambda: b"running" in site.call("jobs", env=original).stdout, 30, "the original runs")
    if "--control" not in sys.argv:
        cluster, copy = start(site, "copy", free_row())
        # It would be right to refuse the copy.
        if cluster.poll() is None:
            site.call("feed", "log", "lines", "--keep-open", "--offset", 8, input=TEST, env=copy)
            comes_true(lambda: file.read_bytes() != FIRST, 10)
    site.call("feed", "log", "lines", "--offset", 8, input=SECOND, env=original)
    waited = site.attempt(KAHN, "wait", "log", check=False, timeout=15, env=original)
    print(f"the original's `wait`: {waited.returncode} {waited.said[-400:]}")
    held = file.read_bytes()
    verdict(
        (held != FIRST + SECOND or waited.returncode != 0)
        and f"the original's file holds {held}, and its `wait` gave {waited.returncode}",
        "the file has the original's lines, and its job has finished",
    )
