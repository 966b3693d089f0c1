"""Whether a store's worker takes a disk that holds a night's samples."""

import contextlib
import json
import time

from _live import comes_true


def fill(cluster):
    """Leaves the cluster's workers killed, with a night's samples on the first one's disk."""
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    cluster.submit("night", [0], int(time.time()) + 2)
    assert comes_true(lambda: sum(map(len, contents(cluster).values())) > 100_000, 120), "no samples came"
    cluster.kill(0, 1, 2)
    antennas.stop()


def contents(cluster):
    found = {}
    for path in cluster.disks[0].iterdir():
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found[path.name] = path.read_bytes()
    return found


def takes_disk(cluster, store):
    """A worker that refuses it must say so, and change nothing."""
    cluster.env["KAHN_STORE"] = str(store)
    before, said = contents(cluster), len(cluster.log("worker0"))
    cluster.start(0)
    has_exited = lambda: cluster.workers[0].poll() is not None
    is_up = lambda: json.loads(cluster.kahn("workers", "--json", check=False).stdout or "{}").get("workers")
    assert comes_true(lambda: has_exited() or is_up(), 120), "the worker neither exits nor comes up"
    is_refused = has_exited()
    cluster.kill(0)
    if is_refused:
        why = cluster.log("worker0")[said:]
        print(why)
        assert "cannot be this worker's disk" in why and contents(cluster) == before
    return not is_refused
