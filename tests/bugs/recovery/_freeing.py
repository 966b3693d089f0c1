"""A freeing export beside a worker that is held up, with some of its output under way."""

import glob
import json
import signal
import time
from subprocess import DEVNULL

from _moves import KAHN, network


def submit(cluster, name, groups):
    processes = {f"count_{g}": {"kind": "count", "rate": 500, "group": g} for g in groups}
    processes |= {g: {"kind": "sink", "group": g} for g in groups}
    cluster.submit(network(name, processes, [(f"count_{g}", g) for g in groups]), "--workers", len(groups))


def checkpoints(cluster, job, number="1"):
    """The store is only looked at to time the fault."""
    return set(glob.glob(f"{cluster.folder}/store/**/{job}-*/checkpoints/*-{number}-all", recursive=True))


def export_beside_a_pause(cluster, job, leader):
    """Returns what is wrong with the job's output afterwards, if anything."""
    # One worker puts the others' output in the store. Holding it for a moment makes sure that the held one has
    # some under way. Without that, this shows in about one try of ten.
    listed = json.loads(cluster.kahn("workers", "--json").stdout)["workers"]
    gatherer = next(it["address"] for it in listed if it["is_gatherer"])
    held = cluster.workers[next(w for w in cluster.status(job)["workers"] if w not in (leader, gatherer))]
    cluster.workers[gatherer].send_signal(signal.SIGSTOP)
    time.sleep(0.06)
    held.send_signal(signal.SIGSTOP)
    cluster.workers[gatherer].send_signal(signal.SIGCONT)
    time.sleep(0.3)
    archive = f"{cluster.folder}/{job}"
    first = cluster.kahn("export", job, archive, "--free")
    held.send_signal(signal.SIGCONT)
    assert first.returncode == 0, first.stderr
    time.sleep(1)
    sinks = cluster.status(job)["sinks"]
    second = cluster.kahn("export", job, archive, "--free")
    for g in sinks:
        expected = b"".join(n.to_bytes(8, "little") for n in range(sinks[g]["saved_bytes"] // 8))
        if not open(f"{archive}/{g}.bin", "rb").read().startswith(expected):
            return f"`{g}` has saved {len(expected)} bytes, but: {second.stderr.decode().strip()}"
    return None


def drain_one(cluster, leader):
    worker = next(w for w in cluster.status("j")["workers"] if w != leader)
    return cluster.spawn(KAHN, "drain", worker, stderr=DEVNULL, stdout=DEVNULL)
