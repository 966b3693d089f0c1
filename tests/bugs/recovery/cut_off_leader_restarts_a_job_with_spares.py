"""A paced job runs on three of six workers. The leader is cut off from the others for a few seconds, but not from the store.
Right: the job's workers, which never lost each other, are not restarted."""

import os
import subprocess
import sys
import time

from _history import Cluster, chain, until, verdict

CUT_SECONDS = 7

if len(sys.argv) == 1:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "apart"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def cut_off_the_leader(cluster):
    cluster.await_workers(6)
    port = cluster.leader().split(":")[1]
    # Packets vanish on arrival, so that their sender gets no error.
    rule = f"type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop;"
    subprocess.run(["nft", f"table ip t {{ chain i {{ {rule} }}; }}"], check=True)
    time.sleep(CUT_SECONDS)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    before = cluster.saved("job")
    until(lambda: cluster.saved("job") > before + 10 * 800, "the job to go on", 60)


with Cluster() as cluster:
    for _ in range(6):
        cluster.worker()
    cluster.await_workers(6)
    cluster.submit(chain("job", 3), "--workers", 3, "--no-balancing")
    until(lambda: cluster.saved("job") > 5 * 800, "five seconds of output")
    # Now and then a successor is in time.
    for _ in range(8):
        cut_off_the_leader(cluster)
        events = cluster.events("job")
        if restarts := [it for it in events if it["event"] == "recovery" and not it.get("replaced")]:
            break
verdict("; ".join(f"the whole job restarted: {it['cause']}" for it in restarts), "the job was not restarted")
