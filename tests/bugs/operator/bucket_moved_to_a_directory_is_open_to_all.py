"""A bucket is moved to a directory as docs/backups.md says: every key is copied to a file, with the usual umask, and `init --moved` adopts it.
kahn keeps other users out only by the modes of the folders that it makes itself, and `init` neither sets nor checks those of a copy. So any
user of the machine can read all output, and all that is saved from then on. It needs root, to read as another user.
Right: "a directory store is private to its owner", or `init` says that this one is not."""

import os
import subprocess
import sys

from _operators import Etcd, Minio, Site, verdict

BUCKET, SECRET, NOBODY = "s3://kahn/array", b"a secret", 65534
os.umask(0o022)


def trial(is_moved):
    with Site() as site:
        site.dir.chmod(0o755)
        store, etcd = site.dir / "store", Etcd(site).start()
        if is_moved:
            minio = Minio(site).start()
            site.kahn(BUCKET, "init", "--etcd", etcd.url)
            processes = {"n": {"kind": "count", "tokens": 10}, "out": {"kind": "sink"}}
            site.kahn(BUCKET, "run", site.network("monday", processes, [("n", "out")]))
            minio.mirror_to("array", store)
            init = site.kahn(store, "init", "--moved", check=False)
        else:
            store.mkdir()
            init = site.kahn(store, "init", "--etcd", etcd.url)
        if init.returncode or "warning" in init.said.lower():
            print(init.said)
            return None
        site.workers(store, 1)
        processes = {"in": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("tuesday", processes, [("in", "out")]))
        site.kahn(store, "feed", "tuesday", "in", input=SECRET)
        site.kahn(store, "wait", "tuesday")
        words = "sh", "-c", "cat store/objects/jobs/tuesday-*/output/*/*"
        read = subprocess.run(
            words, cwd=site.dir, user=NOBODY, group=NOBODY, extra_groups=[], capture_output=True
        )
        return (
            "another user reads the output of a job that ran after the move"
            if SECRET in read.stdout
            else None
        )


if trial(is_moved=False):
    print("the control has failed")
    sys.exit(2)
verdict(trial(is_moved=True), "another user can read nothing")
