"""A job is submitted and run after etcd's snapshot, which is then restored. docs/backups.md: its output "stays in the store until `kahn rm`".
Right: `kahn rm` of that name frees it. The log catches up with the store's copy of it, unless that is gone too. The control does not restore."""

import shutil

from _operators import *


def trial(restores, has_copies=True):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        etcd.save()
        site.kahn(
            store,
            "run",
            site.network(
                "night", {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}, [("n", "out")]
            ),
        )
        if not has_copies:
            shutil.rmtree(store / "objects/marks/copies", ignore_errors=True)
        if restores:
            etcd.restore()
            site.kahn(store, "init", "--restored")
        removal = site.kahn(store, "rm", "night", check=False)
        left = [file for file in store.glob("objects/jobs/**/*") if file.is_file()]
        print(
            f"restored: {restores}; rm exited {removal.returncode} ({removal.said}); {len(left)} objects are left"
        )
        return not left


assert trial(False), "the control fails"
verdict(
    not (trial(True) and trial(True, has_copies=False))
    and "no command lists or removes the objects of a job that the restored log has forgotten",
    "they were removed",
)
