"""etcd's snapshot is taken while a fed job runs. The job takes more checkpoints, and frees more input. Then the snapshot is put back, with
`init --restored`. Right: the job goes on from the snapshot, and once it has finished, its checkpoints and that input are gone."""

import os

from _operators import *

INPUT = os.urandom(40_000)

with Site() as site:
    store, etcd = site.dir / "store", Etcd(site).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
    feed = lambda length: site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:length])

    def use(length):
        feed(length)
        freed = lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"]
        until(lambda: freed() == length, 60, "the input is freed")

    workers = site.workers(store, 1)
    use(8000)
    site.kill(*workers)
    feed(16_000)
    etcd.save()
    named = list(store.glob("objects/jobs/*/journal/*/*"))
    workers = site.workers(store, 1)
    use(24_000)
    use(32_000)
    site.kill(*workers)
    etcd.restore()
    site.kahn(store, "init", "--restored")
    site.workers(store, 1)
    site.kahn(store, "feed", "night", "sky", "--offset", 16_000, input=INPUT[16_000:], check=False)
    site.kahn(store, "wait", "night", check=False)
    status, saved = site.status(store, "night"), site.kahn(store, "cat", "night", "out").stdout
    if saved == INPUT:
        left = lambda: [*store.glob("objects/jobs/*/checkpoints/*"), *filter(Path.exists, named)]
        until(lambda: not left(), 30, "its checkpoints and input are deleted")
verdict(saved != INPUT and f"the job is {status['state']}: {status['cause']}", "the job went on")
