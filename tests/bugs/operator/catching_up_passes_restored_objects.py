"""A store whose log is in etcd is backed up as docs/backups.md says, and its fed job goes on. Then the folder `objects` and etcd's snapshot are both
put back, and `init --restored` is run. Right: the job goes on from the backup, or `init` refuses. In the control, the whole directory is put back."""

import shutil

from _operators import *

INPUT = os.urandom(32_000)


def trial(folder):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))

        def use(length):
            workers = site.workers(store, 1)
            site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:length])
            freed = lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"]
            until(lambda: freed() == length, 60, "the input is freed")
            site.kill(*workers)

        use(8000)
        etcd.save()
        site.run("cp", "-a", store, "backup")
        use(16_000)
        shutil.rmtree(store / folder)
        site.run("cp", "-a", site.dir / "backup" / folder, store / folder)
        etcd.restore()
        if site.kahn(store, "init", "--restored", check=False).returncode:
            return bool(folder)
        site.workers(store, 1)
        site.kahn(store, "feed", "night", "sky", input=INPUT, check=False, timeout=20)
        site.kahn(store, "wait", "night", check=False, timeout=30)
        status, cat = site.status(store, "night"), site.kahn(store, "cat", "night", "out", check=False)
        print(
            f"put back `{folder}`: {status['state']}: {status['cause']}; cat exits {cat.returncode}: {cat.said}"
        )
        return cat.stdout == INPUT


if not trial(""):
    print("the control fails")
    sys.exit(2)
verdict(
    not trial("objects") and "the log caught up past the objects, and names what they lack",
    "the job went on from the backup",
)
