"""Networks and helpers for the scripts about moves and drains."""

import itertools
import json
import sys
import time

from _history import KAHN, Cluster, network, until, verdict

TOKEN = 65536


def delay_line(prefix, mebibytes, group=None, stages=0):
    """Joins a stream with itself, so much later, at 25 MiB/s. Its output is that of the process `{prefix}join`."""
    kinds = {
        "source": {"kind": "count", "size": TOKEN, "rate": 400},
        "split": {"kind": "fork"},
        "late": {"kind": "slice", "skip": (mebibytes << 20) // TOKEN},
        "join": {"kind": "zip"},
    } | {f"add{n}": {"kind": "add"} for n in range(stages)}
    branch = ["split.0", *[f"add{n}" for n in range(stages)], "join.0"]
    channels = [("source", "split"), ("split.1", "late"), ("late", "join.1"), *itertools.pairwise(branch)]
    processes = {prefix + name: kind | ({"group": group} if group else {}) for name, kind in kinds.items()}
    return processes, [(prefix + a, prefix + b) for a, b in channels]


def large_tokens(name, groups, stages):
    """A slow line for each group, which reserves 16 MiB for each stage and 16 more."""
    processes, channels = {}, []
    for group in groups:
        kinds = [
            {"kind": "count", "size": 8 << 20, "rate": 2},
            *[{"kind": "map", "size": 8 << 20}] * stages,
            {"kind": "map"},
            {"kind": "sink"},
        ]
        names = [f"{group}{n}" for n in range(len(kinds))]
        processes |= {name: kind | {"group": group} for name, kind in zip(names, kinds)}
        channels += itertools.pairwise(names)
    return network(name, processes, channels)


members = Cluster.members


def join(cluster, memory, *flags):
    """Starts a worker, and waits until the leader lists it."""
    address = cluster.worker(*flags, memory=memory)
    until(lambda: any(w["address"] == address for w in members(cluster)), "a worker to join")
    return address


def goes_on(cluster, job, seconds=20):
    """Whether the job saves more, twice over, within that time."""
    deadline, saved, rises = time.time() + seconds, cluster.saved(job), 0
    while time.time() < deadline and cluster.status(job)["state"] not in ("out_of_memory", "failed"):
        time.sleep(1)
        before, saved = saved, cluster.saved(job)
        if (rises := rises + (saved > before)) == 2:
            return True
    return False


def state(cluster, job):
    status = cluster.status(job)
    return f"{job} is {status['state']}" + (f" ({status['cause']})" if status["cause"] else "")
