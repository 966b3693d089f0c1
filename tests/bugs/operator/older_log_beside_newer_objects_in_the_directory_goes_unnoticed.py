"""A store keeps its log in its directory, and all but `objects/` is put back from a backup. Nothing notices that the log is older than the
objects, though `objects/marks` names a record far beyond its end: output that was shown as saved is gone, with exit 0 and no event.
Right: as docs/backups.md says, and as with a log in etcd, commands refuse the store until `init --restored`."""

import shutil
import sys

from _operators import Site, until, verdict

PARTS = "log", "logs", "marks"


def trial(parts):
    with Site() as site:
        store, backup = site.dir / "store", site.dir / "backup"
        processes = {"n": {"kind": "count", "tokens": 10**6, "rate": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))

        def work(until_saved):
            workers = site.workers(store, 1)
            until(lambda: site.saved(store, "night") > until_saved, 60, "some is saved", 0.5)
            site.kill(*workers)
            return site.saved(store, "night")

        older = work(10000)
        site.run("cp", "-a", store, backup)
        newer = work(older + 80000)
        for part in parts:
            shutil.rmtree(store / part, ignore_errors=True)
            if (backup / part).exists():
                site.run("cp", "-a", backup / part, store / part)

        status = site.kahn(store, "status", "night", check=False)
        if status.returncode:
            print(f"{parts}: refused: {status.said}")
            return None
        if (shown := site.saved(store, "night")) == newer:
            return None
        site.kahn(store, "stop", "night")
        site.workers(store, 1)
        wait = site.kahn(store, "wait", "night", check=False)
        return (
            f"with the older log, `status` exits 0 and shows {shown} of the {newer} bytes that were saved; "
            f"stopped, the job exits {wait.returncode} with {site.saved(store, 'night')} bytes"
        )


if trial(()) or trial(("log",)):
    print("a control has failed")
    sys.exit(2)
verdict(trial(PARTS), "the older log was refused")
