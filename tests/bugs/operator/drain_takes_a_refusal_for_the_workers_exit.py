"""A drain waits for a long firing. A firewall then resets its connection to the worker, and refuses its new ones.
Right: `drain` does not say that the worker has left while that runs. With --control new connections are let through.
It needs a network namespace of its own."""

import sys
import time

from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

CONTROL, GROUP, PORTS = "--control" in sys.argv, 4242, [7704, 7705]
FIREWALL = "table ip wall {{ chain out {{ type filter hook output priority 0; meta skgid {} tcp dport {} reject with tcp reset; }}; }}"

with Site() as site:
    slow = f"touch {site.dir}/begun; sleep 600"
    processes = {
        "in": {"kind": "count", "tokens": 1},
        "slow": {"kind": "command", "command": ["sh", "-c", slow]},
        "out": {"kind": "sink"},
    }
    site.call("init")
    workers = {it: site.launch_worker("--allow-programs", "--listen", f"127.0.0.1:{it}") for it in PORTS}
    site.await_workers(2)
    site.call("submit", site.network_file(network("j", processes, ["in>slow", "slow>out"])), "--workers", 1)
    until((site.dir / "begun").exists, 120, "the firing begins")
    address = until(lambda: site.status("j")["workers"], 120, "the job's worker")[0]
    port = int(address.split(":")[1])

    def own_ports(drain):
        lines = site.execute("ss", "-Htnp", "state", "established", "dport", port, text=True).stdout
        return [line.split()[2].split(":")[1] for line in lines.splitlines() if f"pid={drain.pid}," in line]

    def claims_exit():
        site.execute("nft", "delete", "table", "ip", "wall", check=False)
        drain = site.launch(KAHN, "drain", address, group=GROUP)
        has_dialled = lambda: "draining" in drain.log.read_text() and own_ports(drain)
        until(lambda: has_dialled() or drain.poll() is not None, 120, "the drain begins or ends")
        time.sleep(1)
        if not CONTROL:
            site.execute("nft", "-f", "-", input=FIREWALL.format(GROUP, port).encode())
        for own in own_ports(drain):
            site.execute("ss", "-Kt", "sport", port, "dport", own)
        comes_true(lambda: drain.poll() is not None, 2 if CONTROL else 30)
        return drain.poll() == 0 and workers[port].poll() is None

    # A reset amid the first handshake only makes it fail.
    verdict(
        any(claims_exit() for _ in range(5)) and "`drain` says that a running worker has left",
        "`drain` has not called a running worker gone",
    )
