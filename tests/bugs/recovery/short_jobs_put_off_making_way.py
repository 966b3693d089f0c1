"""Two jobs each need most of one worker's memory for a backlog, so one must make way for the other. Meanwhile a tiny job runs on
another worker every half second. Right: both finish within 40 s, as they do with no tiny jobs."""

import json
import sys
import time

from _history import Cluster, chain, until

WATCH = 40


def delay_line(name):
    """It holds 130 MiB before its sink gets anything."""
    processes = {
        "source": {"kind": "count", "tokens": 2100, "size": "64KiB", "rate": 500},
        "split": {"kind": "fork"},
        "later": {"kind": "slice", "skip": 2080},
        "pair": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    links = "source>split split.0>pair.0 split.1>later later>pair.1 pair>out"
    return {
        "name": name,
        "processes": processes,
        "channels": [dict(zip(("from", "to"), link.split(">"))) for link in links.split()],
    }


def seconds(has_tiny_jobs):
    with Cluster() as cluster:

        def states():
            return {
                job["name"]: job["state"]
                for job in map(json.loads, cluster.kahn("jobs", "--json").stdout.splitlines())
            }

        # A job goes to the worker that has fewest. So the first leads, the second gets `a` and `b`, and the third the tiny jobs.
        for networks in (
            [chain(f"idle{number}", 1, rate=0.1) for number in range(3)],
            map(delay_line, "ab"),
            [],
        ):
            address = cluster.worker()
            until(lambda: address.encode() in cluster.kahn("workers").stdout, "the worker")
            for network in networks:
                cluster.submit(network, "--workers", 1)
            until(lambda: set(states().values()) == {"running"}, "the jobs")
        began, number = time.time(), 0
        while time.time() < began + WATCH and {states()[name] for name in "ab"} != {"finished"}:
            if has_tiny_jobs:
                number += 1
                processes = {"source": {"kind": "count", "tokens": 10}, "out": {"kind": "sink"}}
                cluster.submit(
                    {
                        "name": f"tiny{number}",
                        "processes": processes,
                        "channels": [{"from": "source", "to": "out"}],
                    },
                    "--workers",
                    1,
                )
            time.sleep(0.5)
        length = time.time() - began
        for name in "ab":
            status, events = (
                cluster.status(name),
                [
                    (round(event["time"] - began), event["event"])
                    for event in cluster.events(name)
                    if event["event"] != "grow"
                ],
            )
            print(
                f"{number} tiny jobs, after {length:.1f} s: `{name}` is {status['state']}; stall: {status['stall'] and status['stall']['cause']}; events: {events}"
            )
        return length


control, tried = seconds(False), seconds(True)
assert control < WATCH / 2, "the control is too slow to judge by"
print(
    f"WRONG: the jobs had not finished after {WATCH} s beside tiny jobs, and took {control:.1f} s alone"
    if tried >= WATCH
    else "RIGHT: both jobs finished"
)
sys.exit(tried >= WATCH)
