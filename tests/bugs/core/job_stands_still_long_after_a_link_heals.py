"""A job must go on soon after a cut between two of its workers heals, and not when TCP's doubling pause is over.

Left to itself, TCP sends again 6.5 s and 13 s after a loss. The cut ends just after the first. The leader reaches both.
"""

import os
import subprocess
import sys
import time

from _core import Cluster, Net, verdict

CUT_SECONDS, MOST_SECONDS = 7.5, 4

if len(sys.argv) == 1:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "apart"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def until(look):
    deadline = time.time() + 30
    while not look():
        assert time.time() < deadline, "it has waited for 30 s"
        time.sleep(0.1)


def saved(cluster):
    return cluster.status()["sinks"].get("out", {}).get("saved_bytes", 0)


with Cluster({"KAHN_NO_SHARED_MEMORY": "1"}) as cluster:
    for port in 7401, 7402, 7403:
        cluster.worker(extra=["--listen", f"127.0.0.1:{port}"])
        until(lambda port=port: f":{port}" in cluster.kahn("workers", "--json").stdout)
    n = Net()
    n.chain(n.p("clock", "count", rate=200, group="near"), n.p("out", "sink", group="far"))
    assert cluster.submit(n, "--workers", 2).returncode == 0
    until(lambda: saved(cluster) > 0)
    assert sorted(cluster.status()["workers"]) == ["127.0.0.1:7402", "127.0.0.1:7403"], "the set-up failed"
    # Packets vanish on arrival, so that their sender gets no error.
    rule = "type filter hook input priority 0; tcp dport { 7402, 7403 } drop; tcp sport { 7402, 7403 } drop;"
    subprocess.run(["nft", f"table ip t {{ chain i {{ {rule} }}; }}"], check=True)
    time.sleep(CUT_SECONDS)
    before = saved(cluster)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    healed = time.time()
    until(lambda: saved(cluster) > before)
    still = time.time() - healed
verdict(still < MOST_SECONDS, f"the job saved again {still:.1f} s after the link had healed")
