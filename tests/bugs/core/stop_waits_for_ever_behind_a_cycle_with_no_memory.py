"""`stop` ends a job whose live input waits behind a backlog that has no room, while another sink goes on.

Right: the clock is ended, so that the job is out of memory, or finishes. In the control a generator stands for the live input.
"""

import subprocess
import time

from _core import KAHN, Cluster, Net, lagged, verdict


def stops(kind):
    n = lagged(Net(), 1 << 18, 1000)
    n.d["channels"].remove({"from": "pair", "to": "out"})
    n.chain("pair", n.p("join", "zip"), "out")
    n.c(n.p("input", kind), "join.1")
    n.chain(n.p("clock", "count", rate=2), n.p("ticks", "sink"))
    with Cluster() as cluster:
        cluster.worker("64MiB")
        assert cluster.submit(n).returncode == 0
        if kind == "live":
            feed = [KAHN, "feed", "j", "input", "--keep-open", "--store", cluster.store]
            subprocess.run(feed, input=bytes(40), check=True)
        while not any(event["event"] == "out_of_memory" for event in cluster.events()):
            time.sleep(0.2)
        try:
            code = cluster.stop_when_asked("j", timeout=45).returncode
        except subprocess.TimeoutExpired:
            code = None
        status = cluster.status()
        print(f"{kind}: stop exits {code}, the job is {status['state']}, {status['stop']}")
        return code in (0, 4)


assert stops("count"), "the control failed"
is_right = stops("live")
verdict(is_right, f"`stop` {'returns' if is_right else 'has not returned in 45 s'}")
