"""Workers' connections are reset, fall silent for good, while new ones work, or are cut for 6 s. Nobody has died.
Then all but the leader lose each other for good.

Right: no worker is given up, the job is never restored, and it saves the right bytes. The control has no faults.
"""

import os
import subprocess
import sys
import time

import numpy as np
from _core import Cluster, Net, verdict

from _harness.waits import comes_true, until

HOST, PORTS, IS_CONTROL = "10.99.0.1", (7401, 7402, 7403, 7404), "--control" in sys.argv

if "apart" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "apart", *sys.argv[1:]])
# Loopback's own addresses would have neither TLS nor kept bytes.
subprocess.run(
    ["ip", "-batch", "-"], input=f"link set lo up\naddress add {HOST}/32 dev lo", text=True, check=True
)
TO_WORKERS = ["state", "established", f"dport >= {PORTS[0]} and dport <= {PORTS[-1]}"]


def drop(ports):
    """Packets vanish on arrival, so that their sender gets no error."""
    listed = ", ".join(map(str, ports))
    rule = f"type filter hook input priority 0; tcp dport {{ {listed} }} drop; tcp sport {{ {listed} }} drop;"
    subprocess.run(["nft", f"table ip t {{ chain i {{ {rule} }}; }}"], check=True)


def reset():
    subprocess.run(["ss", "-HKtn", *TO_WORKERS], check=True, stdout=subprocess.DEVNULL)


def silence():
    lines = subprocess.check_output(["ss", "-Htn", *TO_WORKERS], text=True).splitlines()
    drop({line.split()[2].split(":")[1] for line in lines})


def cut():
    """All still reach the leader, which would otherwise give way."""
    drop(PORTS[1:])
    time.sleep(6)
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def part():
    """A worker's group tells its packets from the others'. Their streams would have ended by the time that this returns."""
    others = "{ " + ", ".join(map(str, PORTS[1:])) + " }"
    marking = f"type filter hook output priority 0; meta skgid {others} tcp dport {others} meta mark set 1;"
    dropping = "type filter hook input priority 0; meta mark 1 drop;"
    subprocess.run(
        ["nft", f"table ip p {{ chain o {{ {marking} }}; chain i {{ {dropping} }}; }}"], check=True
    )
    time.sleep(18)


def trial(faults):
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    with Cluster({"KAHN_LOG": "info"}) as cluster:
        saved = lambda: cluster.status()["sinks"].get("out", {}).get("saved_bytes", 0)
        for port in PORTS:
            cluster.workers.append(
                cluster.launch_worker("--listen", f"{HOST}:{port}", log=f"{port}.log", group=port)
            )
            until(lambda port=port: f":{port}" in cluster.kahn("workers", "--json").stdout, 30, "a worker")
        n = Net()
        source = n.p("clock", "count", rate=500, size="16KiB", group="a")
        n.chain(
            source, n.p("add", "add", group="b"), n.p("map", "map", group="c"), n.p("out", "sink", group="d")
        )
        assert cluster.submit(n, "--workers", 4).returncode == 0
        until(saved, 30, "output")
        wrong = []
        for fault in [] if IS_CONTROL else faults:
            fault()
            for _ in range(3):
                before = saved()
                if not comes_true(lambda before=before: saved() > before, 10):
                    wrong.append(f"it stood still after {fault.__name__}")
                    break
        wrong += [it["cause"] for it in cluster.events() if it["event"] in ("recovery", "move")]
        logs = "".join(worker.log.read_text() for worker in cluster.workers)
        wrong += [it for it in ("fell silent", "died or closed", "lost touch", "client failed") if it in logs]
        values = np.frombuffer(cluster.kahn("cat", "j", "out", text=False).stdout, "<u8")
        if not np.array_equal(values, np.arange(1, len(values) + 1)):
            wrong.append("its output is wrong")
    return wrong


wrong = trial([reset, silence, reset, cut, silence]) + trial([part, reset, silence])
verdict(not wrong, "; ".join(wrong) or "the job lost no worker")
