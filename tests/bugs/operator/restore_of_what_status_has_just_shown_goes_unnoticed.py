"""etcd's snapshot is taken, and `status` shows more bytes as durable, from a feeder that has acknowledged nothing. At once that is killed, and
the snapshot is put back. Right: commands refuse the older log."""

import subprocess

from _operators import *


def trial():
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        feeder = site.start(KAHN, "feed", "--store", store, "night", "sky", stdin=subprocess.PIPE, bufsize=0)

        def feed(total):
            feeder.stdin.write(bytes(8))
            durable = lambda: site.status(store, "night")["live_sources"].get("sky", {}).get("durable")
            until(lambda: durable() == total, 30, "the bytes are durable")

        feed(8)
        time.sleep(7)
        etcd.save()
        feed(16)
        site.kill(feeder)
        etcd.restore()
        return site.kahn(store, "status", "night", check=False).returncode != 0


verdict(not all(trial() for _ in range(3)) and "8 durable bytes are gone, unnoticed", "the loss was noticed")
