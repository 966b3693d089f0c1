"""A job that needs both of its workers goes on when one is killed and comes back, with as much memory as before.

Its network takes most of the leader's memory. The trial kills the leader, and the control kills the other worker.
"""

import json
import time

from _core import STOPPED, Cluster, Net, verdict

SOURCES = 7000


def until(look, seconds=40):
    deadline = time.time() + seconds
    while not (found := look()) and time.time() < deadline:
        time.sleep(0.2)
    return found


def goes_on(name, victim):
    n = Net()
    n.p("join", "zip", counts=[5] * SOURCES, group="b")
    n.chain("join", n.p("out", "sink", group="b"))
    for number in range(SOURCES):
        n.c(n.p(f"in{number}", "count", size=1104, rate=5, group="a"), f"join.{number}")
    with Cluster() as cluster:
        count = lambda: len(json.loads(cluster.kahn("workers", "--json").stdout or "{}").get("workers", []))
        saved = lambda: cluster.status()["sinks"]["out"]["saved_bytes"]
        for workers in 1, 2:
            cluster.worker("64MiB")
            assert until(lambda workers=workers: count() == workers)
        assert cluster.submit(n, "--workers", 2).returncode == 0
        assert until(saved), "the job does not run"
        cluster.workers[victim].kill()
        cluster.workers[victim].wait()
        before = saved()
        cluster.worker("64MiB")
        until(lambda: saved() > before + 16 or cluster.status()["state"] in STOPPED)
        status = cluster.status()
        print(f"{name}: {status['state']}, {status['cause']}")
        for event in cluster.events():
            if event["event"] != "grow":
                print(f"  {event['event']}: {event.get('cause')}")
        return saved() > before + 16 and status["state"] == "running"


assert goes_on("control", 1), "the control failed"
is_right = goes_on("trial", 0)
verdict(is_right, f"the job {'goes' if is_right else 'does not go'} on after its leader is restarted")
