"""A store whose log is in its directory is backed up as docs/backups.md says. A job is then removed by mistake, so the whole directory is
put back with `cp -a` ("Newer files may stay"), and `init --restored` is run. Right: the job and its output are back, or `init` refuses.
In the control, the store's directory is emptied first."""

import shutil

from _operators import *


def trial(is_emptied):
    with Site() as site:
        store = site.dir / "store"
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "run", site.network("night", processes, [("n", "out")]))
        output = site.kahn(store, "cat", "night", "out").stdout
        site.run("cp", "-a", store, "backup")

        site.kahn(store, "rm", "night")

        if is_emptied:
            shutil.rmtree(store)
        site.run("cp", "-a", "backup/.", store)
        init = site.kahn(store, "init", "--restored", check=False)
        cat = site.kahn(store, "cat", "night", "out", check=False)
        print(
            f"emptied: {is_emptied}; init exits {init.returncode}: {init.said}; cat exits {cat.returncode}: {cat.said}"
        )
        return cat.stdout == output or (not is_emptied and init.returncode != 0)


if not trial(True):
    print("the control fails")
    sys.exit(2)
verdict(
    not trial(False)
    and "the whole backup was put back, `init --restored` exited 0, and the job is still gone",
    "the job is back",
)
