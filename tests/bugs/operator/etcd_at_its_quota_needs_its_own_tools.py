"""Another user of etcd fills it to its quota, and deletes those keys again. Right: `kahn cancel` then works.
If not, the control is that it does once the operator has run etcd's `compact`, `defrag` and `alarm disarm`."""

from _operators import *

with Site() as site:
    store, etcd = site.dir / "store", Etcd(site, "etcd", "--quota-backend-bytes", 4 << 20).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count"}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
    fill = lambda: etcd.ctl("put", "other", input=b"x" * 500_000, check=False)
    until(lambda: "space exceeded" in fill().said, 60, "etcd is full")
    revision = json.loads(etcd.ctl("del", "other", "-w", "json").stdout)["header"]["revision"]
    cancel = site.kahn(store, "cancel", "night", check=False)
    if cancel.returncode:
        for step in (["compact", "--physical", revision], ["defrag"], ["alarm", "disarm"]):
            etcd.ctl(*step, check=False)
        site.kahn(store, "cancel", "night")
    assert site.status(store, "night")["state"] == "cancelled"
verdict(
    cancel.returncode and f"cancel exited {cancel.returncode}: {cancel.said.splitlines()[-1]}",
    "the job was cancelled",
)
