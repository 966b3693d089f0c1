"""A link between two workers is cut for 9 s while `stop` waits for live input to be used. That must only pause the job.

The input is joined to a paced generator on another worker. The leader reaches both. The control has no cut.
"""

import os
import subprocess
import sys
import time

from _core import KAHN, Cluster, Net, verdict

TOKENS, CUT_SECONDS = 300, 9

if len(sys.argv) == 1:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "apart"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def until(look):
    deadline = time.time() + 30
    while not (found := look()):
        assert time.time() < deadline, "the set-up failed"
        time.sleep(0.1)
    return found


def start_worker(cluster, port):
    """Its group tells its packets from the others'."""
    line = [KAHN, "worker", "--listen", f"127.0.0.1:{port}", "--threads", "1", "--memory", "256MiB"]
    line += ["--store", cluster.store]
    cluster.workers.append(subprocess.Popen(line, env=cluster.env, group=port, stderr=subprocess.DEVNULL))
    until(lambda: f":{port}" in cluster.kahn("workers", "--json").stdout)


def submit(cluster, name):
    n = Net(name)
    n.p("input", "live", group="near")
    n.p("clock", "count", rate=20, group="far")
    n.p("pair", "zip", group="far")
    n.p("out", "sink", group="far")
    n.c("input", "pair.0", capacity=64)
    n.c("clock", "pair.1")
    n.c("pair", "out")
    assert cluster.submit(n, "--workers", 2).returncode == 0
    until(lambda: cluster.status(name)["state"] == "running")
    assert "127.0.0.1:7401" not in cluster.status(name)["workers"], "the leader must be the spare"


def saved_tokens(cluster, name, is_cut):
    submit(cluster, name)
    feed = [KAHN, "feed", name, "input", "--keep-open", "--store", cluster.store]
    subprocess.run(feed, input=bytes(8 * TOKENS), check=True)
    stop = subprocess.Popen([KAHN, "stop", name, "--store", cluster.store], stdout=subprocess.DEVNULL)
    until(lambda: cluster.status(name)["stop"])
    if is_cut:
        rules = "meta skgid 7402 tcp dport 7403 drop\nmeta skgid 7403 tcp dport 7402 drop"
        table = f"table ip t {{\nchain o {{ type filter hook output priority 0;\n{rules}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        time.sleep(CUT_SECONDS)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
    code, status = stop.wait(60), cluster.status(name)
    saved = status["sinks"]["out"]["saved_bytes"] // 8
    print(f"{name}: stop exits {code}, {status['state']}, {saved} of {TOKENS} tokens")
    for event in cluster.events(name):
        print(f"  {event['event']}: {event.get('cause')}")
    return saved


with Cluster({"KAHN_NO_SHARED_MEMORY": "1"}) as cluster:
    for port in 7401, 7402, 7403:
        start_worker(cluster, port)
    assert saved_tokens(cluster, "control", False) == TOKENS, "the control failed"
    saved = saved_tokens(cluster, "trial", True)
verdict(saved == TOKENS, f"the stopped job has used {saved} of {TOKENS} acknowledged tokens")
