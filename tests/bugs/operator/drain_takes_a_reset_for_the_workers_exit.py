"""A drain waits for a long firing, and meanwhile its connection to the worker is reset, as by a firewall that restarts.
Right: `drain` exits 0 once the worker has exited, and not before."""

from _operators import *

with Site() as site:
    store = site.dir / "store"
    slow = f"touch {site.dir}/begun; until [ -e {site.dir}/go ]; do sleep 0.1; done"
    processes = {
        "in": {"kind": "count", "tokens": 1},
        "slow": {"kind": "command", "command": ["sh", "-c", slow]},
        "out": {"kind": "sink"},
    }
    site.kahn(store, "init")
    addresses = [f"127.0.0.1:{free_port()}" for _ in range(2)]
    workers = {it: site.workers(store, 1, "--allow-programs", "--listen", it)[0] for it in addresses}
    listed = lambda: site.kahn(store, "workers", check=False).stdout.decode()
    until(lambda: all(it in listed() for it in addresses), 120, "two workers")
    site.kahn(
        store, "submit", site.network("j", processes, [("in", "slow"), ("slow", "out")]), "--workers", 1
    )
    until((site.dir / "begun").exists, 120, "the firing begins")
    address = until(lambda: site.status(store, "j")["workers"], 120, "the job's worker")[0]
    worker, port = workers[address], address.split(":")[1]

    def own_ports(drain):
        lines = site.run("ss", "-Htnp", "state", "established", "dport", port).stdout.decode().splitlines()
        return [line.split()[2].split(":")[1] for line in lines if f"pid={drain.pid}," in line]

    def reset_drain():
        """None if it fails, as when the leader is slow to answer or the reset comes amid the first handshake."""
        drain = site.start(KAHN, "drain", "--store", store, address)
        has_dialled = lambda: "draining" in drain.log.read_text() and own_ports(drain)
        until(lambda: has_dialled() or drain.poll() is not None, 120, "the drain begins or ends")
        time.sleep(1)
        for own in own_ports(drain):
            site.run("ss", "-Kt", "sport", port, "dport", own)
        time.sleep(3)
        return None if drain.poll() else drain

    drain = until(reset_drain, 120, "a drain outlasts a reset")
    has_claimed = drain.poll() == 0
    time.sleep(3)
    if has_claimed and worker.poll() is None:
        verdict("drain said that a running worker had left, and exited 0", None)
    (site.dir / "go").touch()
    assert drain.wait(120) == 0, drain.log.read_text()
    assert worker.wait(120) == 0
verdict(None, "drain waited for the worker")
