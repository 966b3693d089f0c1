"""A store whose log is in etcd is backed up as docs/backups.md says. A job is then removed by mistake, so both the objects and etcd's snapshot are put
back, and `init --restored` is run. The objects are copied back with `cp -a`, which like `mc mirror` leaves newer files alone.
Right: the job and its output are back, after `--go-back` if that is asked for. In the control, the store's directory is emptied first."""

import shutil

from _operators import *


def trial(is_emptied):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        workers = site.workers(store, 1)
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        for name in ["night", "test"]:
            site.kahn(store, "submit", site.network(name, processes, [("n", "out")]))
            site.kahn(store, "wait", name)
        output = site.kahn(store, "cat", "night", "out").stdout
        site.kill(*workers)
        etcd.save()
        site.run("cp", "-a", store, "backup")

        site.kahn(store, "rm", "night")

        if is_emptied:
            shutil.rmtree(store)
        site.run("cp", "-a", "backup/.", store)
        etcd.restore()
        init = site.kahn(store, "init", "--restored", check=False)
        if not is_emptied and "--go-back" in init.said:
            init = site.kahn(store, "init", "--restored", "--go-back")
        cat = site.kahn(store, "cat", "night", "out", check=False)
        files = lambda: sum(path.is_file() for path in store.glob("objects/jobs/night-*/**/*"))
        before = files()
        site.kahn(store, "rm", "test", check=False)
        print(
            f"emptied: {is_emptied}; init exits {init.returncode}: {init.said}; cat exits {cat.returncode}: {cat.said}; "
            f"the job has {before} files, and {files()} once another job is removed"
        )
        return cat.stdout == output


if not trial(True):
    print("the control fails")
    sys.exit(2)
verdict(
    not trial(False) and "objects and log were both put back, and `init --restored` removed the job again",
    "the job is back",
)
