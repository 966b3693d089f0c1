"""Beside a night, another job has spilled a backlog on each worker's disk. Then etcd is silent for 24 s.

The disks have room for the whole night, and samples come before backlogs. So every frame must be saved.
Control: the other job has no backlog.
"""

import functools
import operator

from _nights import *

from _harness.etcd import Etcd

SECONDS, OUTAGE = 34, (8, 32)


def batch(backlog):
    """Three groups, each of which holds so many tokens of 64 KiB in a queue, and moves slowly."""
    processes, channels = {}, []
    for group in "abc":
        own = {
            "numbers": {"kind": "count", "size": 65536},
            "split": {"kind": "fork"},
            "late": {"kind": "slice", "skip": backlog},
            "ticks": {"kind": "count", "rate": 5},
            "join": {"kind": "zip"},
            "out": {"kind": "sink"},
        }
        processes |= {f"{group}_{name}": process | {"group": group} for name, process in own.items()}
        pairs = "numbers split", "split.0 join.0", "split.1 late", "late join.1", "ticks join.2", "join out"
        channels += [dict(zip(("from", "to"), (f"{group}_{end}" for end in pair.split()))) for pair in pairs]
    return {"name": "batch", "processes": processes, "channels": channels}


# 34 s of six antennas are 156 MiB, and a disk keeps 180 MiB before its reserve.
with Cluster(3, "240MiB", rate=8 * RATE) as cluster:
    etcd = Etcd(cluster).start()
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.flags = [flags + ["--memory", "96MiB"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(6)})
    start = int(time.time()) + 4
    antennas = cluster.send(routes, start)
    cluster.submit("night", routes, start, SECONDS)
    sleep_until(start - 1)
    cluster.kahn("submit", cluster.network_file(batch(0 if IS_CONTROL else 1700)))

    sleep_until(start + OUTAGE[0])
    print("spills before the outage:", sum(event["event"] == "spill" for event in cluster.events("batch")))
    etcd.child.send_signal(signal.SIGSTOP)
    sleep_until(start + OUTAGE[1])
    etcd.child.send_signal(signal.SIGCONT)

    require(cluster.finishes("night", 90), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = [
        frame
        for station in routes
        for frame in functools.reduce(operator.iadd, cluster.judge("night", station, start), [])
    ]
    for event in cluster.events("batch"):
        if event["event"] in ("failure", "recovery"):
            print(f"the other job at {event['time'] - start:.0f} s: {event['event']}: {event.get('cause')}")
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost
        and f"{len(lost)} frames were dropped while a backlog kept the disks: {spans(sorted(set(lost)))}",
        "every frame is saved",
    )
