"""Another user's keys keep etcd over its quota. It "refuses writes", and `etcdctl get` works.
Right: `cat` gives a finished job's output. The control is the same before the quota is lowered."""

from _operators import *

with Site() as site:
    store, etcd = site.dir / "store", Etcd(site).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count", "tokens": 10}, "out": {"kind": "sink"}}
    site.kahn(store, "run", site.network("night", processes, [("n", "out")]))
    for key in range(4):
        etcd.ctl("put", f"other{key}", input=b"x" * 1_000_000)
    output = site.kahn(store, "cat", "night", "out").stdout
    site.kill(etcd.child)
    etcd.flags = ("--quota-backend-bytes", 2 << 20)
    assert "space exceeded" in etcd.start().ctl("put", "other", "x", check=False).said
    assert etcd.ctl("get", "--prefix", "kahn/", "--keys-only").stdout
    cat = site.kahn(store, "cat", "night", "out", check=False)
verdict(cat.stdout != output and f"cat exits {cat.returncode}: {cat.said.splitlines()[-1]}", "it can be read")
