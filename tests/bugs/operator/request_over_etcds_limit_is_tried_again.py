"""etcd takes fewer operations in a transaction than an append has. Right: the command names etcd's setting, and does not try again."""

from _operators import *

with Site() as site:
    store, etcd = site.dir / "store", Etcd(site, "etcd", "--max-txn-ops", 5).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count"}, "out": {"kind": "sink"}}
    done = site.kahn(store, "submit", site.network("night", processes, [("n", "out")]), check=False)
    is_refused = done.returncode and "--max-txn-ops" in done.said and "trying again" not in done.said
verdict(not is_refused and f"`submit` exited {done.returncode}: {done.said!r}", "it was refused by name")
