"""A job has many fed sources, each with a log of its own in etcd, and all are silent. Right: together they cost etcd less than one call
a second for each, and what is fed next still arrives."""

from _operators import *

SOURCES, SECONDS = 24, 4

with Site() as site:
    store, etcd = site.dir / "store", Etcd(site).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    pairs = [(f"in{n}", f"out{n}") for n in range(SOURCES)]
    processes = {name: {"kind": kind} for pair in pairs for name, kind in zip(pair, ("live", "sink"))}
    site.kahn(store, "submit", site.network("night", processes, pairs))
    for source, _ in pairs:
        site.kahn(store, "feed", "night", source, "--keep-open", input=bytes(8))
    site.workers(store, 1)
    kept = lambda: list(store.glob("objects/jobs/*/journal/lane-*/*"))
    until(lambda: not kept(), 90, "the input is used and deleted", 0.5)
    start, before = time.monotonic(), etcd.calls("Txn")
    time.sleep(SECONDS)
    rate = (etcd.calls("Txn") - before) / (time.monotonic() - start)
    site.kahn(store, "feed", "night", "in0", input=bytes(16))
    until(lambda: site.saved(store, "night", "out0") == 16, 30, "the next token is saved", 0.5)
told = f"{SOURCES} silent sources cost {rate:.0f} calls a second"
verdict(rate >= SOURCES and told, told)
