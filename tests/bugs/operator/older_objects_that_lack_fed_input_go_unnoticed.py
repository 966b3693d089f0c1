"""A store keeps its log in its directory. Input is fed while no worker is up, and then `objects/` is put back from a backup. Only the cluster's
own log leaves marks in the objects, so nothing notices: `status` calls the input durable, and feeding it again skips it with exit 0.
Right: as docs/backups.md says, and as with a log in etcd, commands refuse objects that are older than the log."""

import json
import random
import sys
import time

from _operators import Etcd, Site, verdict

INPUT = random.Random(1).randbytes(3 << 20)


def trial(with_etcd):
    with Site() as site:
        store, backup = site.dir / "store", site.dir / "backup"
        site.kahn(store, "init", *(["--etcd", Etcd(site).start().url] if with_etcd else []))
        processes = {"in": {"kind": "live", "size": 4096}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("in", "out")]))
        site.run("cp", "-a", store, backup)
        for end in 1, 2, 3:
            site.kahn(store, "feed", "night", "in", "--keep-open", input=INPUT[: end << 20])
            time.sleep(3)
        for part in "objects", "marks" if with_etcd else "objects":
            site.run("find", store / part, "-mindepth", 1, "-delete")
            site.run("cp", "-a", f"{backup / part}/.", store / part)

        status = site.kahn(store, "status", "night", "--json", check=False)
        if status.returncode:
            print(f"refused: {status.said[-200:]}")
            return None
        durable = json.loads(status.stdout)["live_sources"]["in"]["durable"]
        again = site.kahn(store, "feed", "night", "in", "--offset", durable, check=False)
        site.workers(store, 1)
        wait = site.kahn(store, "wait", "night", check=False, timeout=40)
        return (
            f"`status` exits 0 with {durable} bytes durable, none of which is in the store; `feed` ends the stream with exit "
            f"{again.returncode}; `wait` exits {wait.returncode}: {wait.said[-200:]!r}"
        )


if trial(with_etcd=True):
    print("the control has failed")
    sys.exit(2)
verdict(trial(with_etcd=False), "the older objects were refused")
