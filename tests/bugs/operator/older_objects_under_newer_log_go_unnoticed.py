"""The files of a store with an etcd log go back to a backup, in place (as `rsync -a --delete` or a volume's rollback does), while etcd keeps its
newer log. docs/backups.md: kahn notices when the two are parted. Right: the store is refused, or the job fails. The control puts nothing back."""

from _operators import *


def trial(goes_back):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count", "tokens": 20000, "rate": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
        site.run("cp", "-a", store, "backup")
        workers = site.workers(store)
        until(lambda: site.saved(store, "night") > 100000, 40, "most is saved", 0.5)
        site.kill(*workers)
        if goes_back:
            for file in list(store.rglob("*")):
                if file.is_file() and not (site.dir / "backup" / file.relative_to(store)).exists():
                    file.unlink()
            site.run("cp", "-a", "backup/.", store)
        status = site.kahn(store, "status", "night", check=False)
        if status.returncode != 0:
            print(f"older objects: {goes_back}; refused: {status.said}")
            return goes_back
        site.workers(store)
        wait = site.kahn(store, "wait", "night", check=False)
        cat = site.kahn(store, "cat", "night", "out", check=False)
        print(
            f"older objects: {goes_back}; status exited 0; wait exited {wait.returncode}; cat exited {cat.returncode} with {len(cat.stdout)} of 160000 bytes {cat.said[:200]}"
        )
        return len(cat.stdout) == 160000 or wait.returncode == 1


assert trial(False), "the control fails"
verdict(
    not trial(True)
    and "nothing noticed that the objects are older than the log, and the job finished with exit 0 and most of its output gone",
    "the store was refused, or the job failed",
)
