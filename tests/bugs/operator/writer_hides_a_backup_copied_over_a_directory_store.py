"""A job is removed by mistake, and a backup is copied over its directory store. Another job is run before `init --restored`.
Right: the first job is back, or a command refuses. In the control, `init --restored` comes first."""

from _operators import *


def is_noticed(is_written):
    with Site() as site:
        store = site.dir / "store"
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        night, other = (site.network(name, processes, [("n", "out")]) for name in ["night", "other"])
        site.kahn(store, "run", night)
        output = site.kahn(store, "cat", "night", "out").stdout
        site.run("cp", "-a", store, "backup")
        site.kahn(store, "rm", "night")
        site.run("cp", "-a", "backup/.", store)
        if is_written and site.kahn(store, "run", other, check=False).returncode:
            return True
        init = site.kahn(store, "init", "--restored", check=False)
        return init.returncode != 0 or site.kahn(store, "cat", "night", "out", check=False).stdout == output


if not is_noticed(False):
    print("the control fails")
    sys.exit(2)
verdict(not is_noticed(True) and "`init --restored` exited 0, and the job is still gone", "it was noticed")
