"""A directory store is backed up twice to one folder, as by a nightly `cp -a`, `rsync -a` or `mc mirror`. It is lost, and the backup
is copied to its empty place. Right: `kahn init --restored` takes it. In the control, the folder is emptied before each backup."""

from _operators import *


def trial(is_emptied):
    with Site() as site:
        store, backup = site.dir / "store", site.dir / "backup"
        processes = {"n": {"kind": "count", "tokens": 100}, "out": {"kind": "sink"}}
        for night in "monday", "tuesday":
            site.kahn(store, "submit", site.network(night, processes, [("n", "out")]))
            workers = site.workers(store, 1)
            site.kahn(store, "wait", night)
            site.kill(*workers, how=signal.SIGTERM)
            if is_emptied:
                shutil.rmtree(backup, ignore_errors=True)
            site.run("cp", "-aT", store, backup)
        shutil.rmtree(store)
        site.run("cp", "-a", backup, store)
        restore = site.kahn(store, "init", "--restored", check=False)
        assert len(site.kahn(store, "cat", "tuesday", "out").stdout) == 800
        return restore.returncode and f"a whole backup in an empty directory is refused: {restore.said}"


assert not trial(True), "the control fails"
verdict(trial(False), "the backup is restored")
