"""etcd has a user and one core, and workers start together. Right: all join, with one login for each process. They log in again once
etcd has restarted, and has lost their tokens."""

from _operators import *

WORKERS = 20

with Site() as site:
    store, etcd = site.dir / "store", Etcd(site).start()
    site.run("taskset", "-acp", max(os.sched_getaffinity(0)), etcd.child.pid)
    etcd.ctl("user", "add", "root:secret")
    etcd.ctl("auth", "enable")
    site.env |= {"KAHN_ETCD_USER": "root", "KAHN_ETCD_PASSWORD": "secret", "ETCDCTL_USER": "root:secret"}
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count", "tokens": 9}, "out": {"kind": "sink"}}
    first, second = (site.network(name, processes, [("n", "out")]) for name in ("first", "second"))
    site.kahn(store, "submit", first, "--workers", WORKERS)
    before = etcd.calls("Authenticate")
    wait = site.start(KAHN, "wait", "first", "--store", store)
    until(lambda: etcd.calls("Watch"), 60, "`wait` has opened the store")
    workers = site.workers(store, WORKERS)
    logins = lambda: etcd.calls("Authenticate") - before
    until(lambda: wait.poll() is not None or logins() > WORKERS + 1, 180, "the workers join", 0.5)
    if (count := logins()) > WORKERS + 1:
        verdict(f"{WORKERS + 1} processes have begun {count} logins", None)
    assert wait.returncode == 0

    site.kill(etcd.child, *workers[2:])
    etcd.start()
    site.kahn(store, "submit", second)
    site.kahn(store, "wait", "second")
verdict(None, "each logged in once, and again after the restart")
