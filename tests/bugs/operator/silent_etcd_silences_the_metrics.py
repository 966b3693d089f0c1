"""While etcd is silent, `kahn watch` waits 3 s for each of its readings in turn, and again for each live job. With two such jobs a scrape takes
12 s. Prometheus gives up after 10 s, so it never sees `kahn_store_up 0`, and the critical alert KahnStoreDown cannot fire. The answer that does
come gives "no worker is up" as the jobs' reason, beside the workers that it lists.
Right: a scrape is answered within Prometheus's 10 s, and says that the store is down."""

import json
import signal
import sys
import time
import urllib.request

from _operators import KAHN, Etcd, Site, free_port, until, verdict


def trial(source):
    with Site() as site:
        store, etcd, port = site.dir / "store", Etcd(site).start(), free_port()
        site.kahn(store, "init", "--etcd", etcd.url)
        site.workers(store, 2)
        for name in "ab":
            site.kahn(
                store, "submit", site.network(name, {"in": source, "out": {"kind": "sink"}}, [("in", "out")])
            )
            until(lambda name=name: site.status(store, name)["state"] == "running", 30, "the job runs")
        site.start(KAHN, "watch", "--store", store, "--http", port)

        def get(path, seconds=10):
            try:
                return (
                    urllib.request.urlopen(f"http://127.0.0.1:{port}/{path}", timeout=seconds).read().decode()
                )
            except OSError:
                return ""

        until(lambda: "kahn_store_up 1" in get("metrics"), 20, "the server answers")
        etcd.child.send_signal(signal.SIGSTOP)
        told = 0
        for _ in range(2):
            due = time.time() + 15
            time.sleep(1.5)
            told += "kahn_store_up 0" in get("metrics")
            time.sleep(max(0, due - time.time()))
        view = json.loads(get("api/view", 40))
        print(source["kind"], told, view["job"]["verdict"], len(view["cluster"]["workers"]), "workers")
        return None if told else "with etcd silent and two live jobs, no scrape is answered within 10 s"


if trial({"kind": "count", "rate": 10}):
    print("the control has failed")
    sys.exit(2)
verdict(trial({"kind": "live"}), "the scrapes said that the store is down")
