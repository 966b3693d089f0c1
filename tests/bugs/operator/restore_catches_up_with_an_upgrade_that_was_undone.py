"""An upgrade is undone as the manual says: the backup and its snapshot are put back, with the newer files left, for df82f81.
Later the store is upgraded again, and etcd alone is restored from a new snapshot.
Right: the job has what it was fed since, as it does if the newer files were deleted (the control)."""

import os

from _operators import *

OLD = os.environ["OLD"]


def trial(site, store, keeps_newer_files):
    etcd = Etcd(site, f"{store}-etcd").start()
    site.kahn(store, "init", "--etcd", etcd.url, binary=OLD)
    network = site.network("job", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}, [("sky", "out")])
    site.kahn(store, "submit", network, binary=OLD)

    def run(binary, stream, start):
        """Feeds it on from `start`, a word at a time, until some of that is freed."""
        site.kahn(store, "init", binary=binary)
        workers = site.workers(store, 1, binary=binary)
        for at in range(start, len(stream), 8):
            site.kahn(
                store,
                "feed",
                "job",
                "sky",
                "--keep-open",
                "--offset",
                at,
                input=stream[at : at + 8],
                binary=binary,
            )
            until(lambda: site.saved(store, "job", binary=binary) == at + 8, 60, "it is saved")
        until(
            lambda: site.status(store, "job", binary=binary)["live_sources"]["sky"]["trimmed"] > start,
            60,
            "it is freed",
        )
        site.kill(*workers)

    before = b"original" * 4
    run(OLD, before, 0)
    etcd.save("backup.db")
    site.run("cp", "-a", store, f"{store}-backup")
    run(KAHN, before + b"given-up" * 60, len(before))
    # A new worker's first copy of the log is a whole one.
    run(KAHN, before + b"given-up" * 64, len(before) + 8 * 60)

    etcd.restore("backup.db")
    if not keeps_newer_files:
        shutil.rmtree(site.dir / store)
    site.run("cp", "-a", f"{store}-backup/.", store)
    site.kahn(store, "init", "--restored", binary=OLD)
    real = before + b"real-sky" * 8
    run(OLD, real[:-32], len(before))
    run(KAHN, real, len(real) - 32)
    assert site.kahn(store, "cat", "job", "out").stdout == real

    etcd.save("new.db")
    etcd.restore("new.db")
    site.kahn(store, "init", "--restored")
    saved = site.kahn(store, "cat", "job", "out", check=False)
    return saved.stdout != real and f"the sink now has {saved.stdout[:64]}, and not {real[:64]} {saved.said}"


with Site() as site:
    assert not (control := trial(site, "control", False)), control
    wrong = trial(site, "kept", True)
verdict(wrong, "the job has its own history")
