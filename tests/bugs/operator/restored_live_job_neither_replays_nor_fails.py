"""etcd's snapshot is taken while a live job's input is journalled but unread; the job then finishes, which frees that input; the snapshot is
put back, with `init --restored`. docs/backups.md: the job finishes. If the store's copies of the log are gone, it may fail by name, but not stay paused for
ever. The control restores the objects too."""

import os
import shutil

from _operators import *


def trial(with_objects, has_copies=True):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        site.kahn(
            store,
            "submit",
            site.network(
                "night", {"sky": {"kind": "live", "size": 1024}, "out": {"kind": "sink"}}, [("sky", "out")]
            ),
        )
        site.kahn(store, "feed", "night", "sky", input=os.urandom(1 << 20))
        etcd.save()
        site.run("cp", "-a", store, "backup")
        workers = site.workers(store)
        site.kahn(store, "wait", "night")
        time.sleep(5)
        site.kill(*workers)
        etcd.restore()
        if not has_copies:
            shutil.rmtree(store / "objects/marks/copies")
        if with_objects:
            shutil.rmtree(store)
            site.run("cp", "-a", "backup", store)
        site.kahn(store, "init", "--restored")
        site.workers(store)
        wait = site.kahn(store, "wait", "night", check=False, timeout=150)
        status = site.status(store, "night")
        print(
            f"objects restored: {with_objects}; wait: {wait.returncode}; the job is {status['state']}: {status['cause']}"
        )
        return status["state"] == "finished" or (status["state"] == "failed" and not has_copies)


assert trial(True), "the control fails"
verdict(
    not (trial(False) and trial(False, has_copies=False))
    and "150 s after the restore the job has neither replayed nor failed",
    "the job replayed, or failed by name",
)
