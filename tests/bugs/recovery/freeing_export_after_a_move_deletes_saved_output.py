"""A worker of a job is drained. A moment later `kahn export --free` runs, while another worker is held up for under a second.
The export deletes an object that several workers share, before that worker's part of it is logged as saved.
Right: all that `status` calls saved can be exported. The control does the same in a job's first run, with no move."""

import glob
import signal
from subprocess import DEVNULL

from _moves import *

# There is no spare, so each drain begins a new run, and the last leaves three workers.
GROUPS, TRIES = "abcdefghijklmno", 12


def submit(cluster, name):
    processes = {f"count_{g}": {"kind": "count", "rate": 500, "group": g} for g in GROUPS}
    processes |= {g: {"kind": "sink", "group": g} for g in GROUPS}
    cluster.submit(network(name, processes, [(f"count_{g}", g) for g in GROUPS]), "--workers", len(GROUPS))


def first_checkpoints(cluster, job):
    """The store is only looked at to time the fault."""
    return set(glob.glob(f"{cluster.folder}/store/**/{job}-*/checkpoints/*-1-all", recursive=True))


def export_beside_a_pause(cluster, job, leader, seen):
    """Returns what is wrong with the job's output afterwards, if anything."""
    until(lambda: first_checkpoints(cluster, job) - seen, "the run's first checkpoint", step=0.002)
    # The last worker puts the others' output in the store. Holding it for a moment makes sure that the held one has
    # some under way. Without that, this shows in about one try of ten.
    *others, last = cluster.status(job)["workers"]
    held = cluster.workers[next(w for w in others if w != leader)]
    cluster.workers[last].send_signal(signal.SIGSTOP)
    time.sleep(0.06)
    held.send_signal(signal.SIGSTOP)
    cluster.workers[last].send_signal(signal.SIGCONT)
    time.sleep(0.3)
    archive = f"{cluster.folder}/{job}"
    first = cluster.kahn("export", job, archive, "--free")
    held.send_signal(signal.SIGCONT)
    assert first.returncode == 0, first.stderr
    time.sleep(1)
    sinks = cluster.status(job)["sinks"]
    second = cluster.kahn("export", job, archive, "--free")
    for g in GROUPS:
        expected = b"".join(n.to_bytes(8, "little") for n in range(sinks[g]["saved_bytes"] // 8))
        if not open(f"{archive}/{g}.bin", "rb").read().startswith(expected):
            return f"`{g}` has saved {len(expected)} bytes, but: {second.stderr.decode().strip()}"
    return None


with Cluster() as cluster:
    leader = join(cluster, "128MiB")
    for _ in GROUPS[1:]:
        join(cluster, "128MiB")
    for n in range(TRIES // 2):
        submit(cluster, f"control{n}")
        assert not export_beside_a_pause(cluster, f"control{n}", leader, set()), "the control fails too"
        cluster.kahn("cancel", f"control{n}")
    submit(cluster, "j")
    for n in range(TRIES):
        time.sleep(1)
        seen = first_checkpoints(cluster, "j")
        cluster.spawn(
            KAHN,
            "drain",
            next(w for w in cluster.status("j")["workers"] if w != leader),
            stderr=DEVNULL,
            stdout=DEVNULL,
        )
        if wrong := export_beside_a_pause(cluster, "j", leader, seen):
            break
    print(f"after {n + 1} drains: {state(cluster, 'j')}, with {[e['event'] for e in cluster.events('j')]}")
verdict(wrong and f"saved output is gone: {wrong}", "all saved output was exported")
