"""A job of the last release's `kahn cluster` writes its fed lines to a file. The cluster is stopped, and the upgrade is tried out on a
copy of its folder, which is fed a test line. The original is then upgraded too, and fed its next real line.

Right: the file has only the original's lines, and its job finishes. With --control the original is upgraded before it is copied."""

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

OLD = os.environ["RELEASE_36BDD967"]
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


def start(site, binary, folder, port):
    """Returns the cluster's process, and its clients' settings."""
    flags = ["--port", port, "--workers", 1, "--threads", 1, "--memory", "256MiB"]
    cluster = site.launch(binary, "cluster", folder, *flags)
    until(lambda: "are up" in cluster.log.read_text() or cluster.poll() is not None, 90, "a cluster starts")
    lines = map(shlex.split, (site.dir / folder / "environment").read_text().splitlines())
    return cluster, dict(line[1].split("=", 1) for line in lines if line[0] == "export")


with Site() as site:
    site.env |= {"KAHN_OWNER": str(os.getpid())}
    file, port = site.dir / "lines.txt", free_row()
    processes = {"lines": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    cluster, original = start(site, OLD, "original", port)
    site.execute(OLD, "submit", site.network_file(network("log", processes, ["lines>out"])), env=original)
    site.execute(OLD, "feed", "log", "lines", "--keep-open", input=FIRST, env=original)
    until(lambda: file.exists() and file.read_bytes() == FIRST, 30, "the first line is written")
    end(cluster, how=signal.SIGINT)
    if "--control" in sys.argv:
        end(start(site, KAHN, "original", port)[0], how=signal.SIGINT)

    site.execute("cp", "-a", "original", "copy")
    cluster, copy = start(site, KAHN, "copy", free_row())
    # It would be right to refuse the copy.
    if cluster.poll() is None:
        site.call("feed", "log", "lines", "--keep-open", "--offset", 8, input=TEST, env=copy)
        comes_true(lambda: file.read_bytes() != FIRST, 10)
        end(cluster, how=signal.SIGINT)

    cluster, original = start(site, KAHN, "original", port)
    # It would be right to ask which of the two this is.
    held, waited = file.read_bytes(), None
    if cluster.poll() is None:
        site.call("feed", "log", "lines", "--offset", 8, input=SECOND, env=original)
        waited = site.attempt(KAHN, "wait", "log", check=False, timeout=15, env=original)
        print(f"the original's `wait`: {waited.returncode} {waited.said[-400:]}")
    verdict(
        held != FIRST
        and f"the copy has left {held} in the original's file, whose `wait` gave {waited and waited.returncode}",
        "the copy has left the file alone",
    )
