"""A store with its log in its directory is backed up as `mc mirror` does it, which docs/backups.md names beside `cp -a`: every file, and no empty
folder. But the log needs its empty folders, and the objects' only mark is one. The backup is refused as older than its own log, and
`init --restored`, which the message advises, fails too.
Right: the backup has every file, so it can be used, at once or after `init --restored`."""

import shutil
import struct
import sys

from _operators import Site, verdict


def trial(has_empty_folders):
    with Site() as site:
        store, backup = site.dir / "store", site.dir / "backup"
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "run", site.network("monday", processes, [("n", "out")]))
        shutil.copytree(store, backup)
        if not has_empty_folders:
            site.run("find", backup, "-type", "d", "-empty", "-delete")
        first = site.kahn(backup, "jobs", check=False)
        init = site.kahn(backup, "init", "--restored", check=False)
        cat = site.kahn(backup, "cat", "monday", "out", check=False)
        run = site.kahn(
            backup, "run", site.network("tuesday", processes, [("n", "out")]), check=False, timeout=30
        )
        if cat.stdout != struct.pack("<1000Q", *range(1000)) or run.returncode:
            return (
                f"`jobs` exits {first.returncode} ({first.said[-190:]!r}); `init --restored` exits {init.returncode} "
                f"({init.said[-190:]!r}); `cat` then exits {cat.returncode}, and `run` {run.returncode}"
            )


if failure := trial(has_empty_folders=True):
    print(f"the control has failed: {failure}")
    sys.exit(2)
verdict(trial(has_empty_folders=False), "the backup can be used")
