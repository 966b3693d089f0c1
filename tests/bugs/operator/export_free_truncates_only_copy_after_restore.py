"""Hourly `export --free` into one directory, a backup, more exports, a restore as docs/backups.md says, and the next export.
The directory holds the only copy of the freed output, so no export may shorten it: refusing, or leaving it alone, is right."""

import os
import shutil

from _operators import *


def trial(restore):
    with Site() as site:
        store, archive = site.dir / "store", site.dir / "archive/out.bin"
        etcd = Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        site.kahn(
            store,
            "submit",
            site.network(
                "night", {"sky": {"kind": "live", "size": 1024}, "out": {"kind": "sink"}}, [("sky", "out")]
            ),
        )
        sky, hour = os.urandom(3 << 20), 1 << 20

        def an_hour(number):
            site.kahn(
                store,
                "feed",
                "night",
                "sky",
                "--keep-open",
                "--offset",
                number * hour,
                input=sky[number * hour :][:hour],
            )
            until(lambda: site.saved(store, "night") == (number + 1) * hour, 30, "the input is saved")
            site.kahn(store, "export", "night", "archive", "--free")

        workers = site.workers(store)
        an_hour(0)
        site.kill(*workers)
        etcd.save()
        site.run("cp", "-a", store, "backup")
        workers = site.workers(store)
        an_hour(1), an_hour(2)
        site.kill(*workers)
        assert archive.read_bytes() == sky

        if restore:
            etcd.restore()
            if restore == "etcd and the objects":
                shutil.rmtree(store)
                site.run("cp", "-a", "backup", store)
            elif restore == "etcd, with no copy to catch up from":
                shutil.rmtree(store / "objects/marks/copies")
            site.kahn(store, "init", "--restored")
        export = site.kahn(store, "export", "night", "archive", "--free", check=False)
        left = archive.read_bytes()
        print(
            f"restored: {restore}; export exited {export.returncode} ({export.said}); out.bin had {len(sky)} bytes, and has {len(left)}"
        )
        return left.startswith(sky)


assert trial(None), "the control fails"
WAYS = ["etcd and the objects", "etcd alone", "etcd, with no copy to catch up from"]
lost = [what for what in WAYS if not trial(what)]
verdict(
    lost
    and f"`export --free` cut exported, freed output off its only copy after a restore of: {', '.join(lost)}",
    "the exported files kept every byte",
)
