"""A store is backed up while a job with a `write_file` has yet to start, and later the backup is tried beside the original. Only a label of
that very job keeps the copy off the file. If the label has been deleted after the job's end, as docs/files.md allows, or is that of the
original's next job, then with `replace = true` a worker of the copy deletes what the original has written.
Right: as docs/backups.md says, a copy never changes the files that the original's jobs write."""

import sys

from _operators import Site, verdict

SKY = b"the sky!" * 1000


def trial(then):
    with Site() as site:
        store, copy, file = site.dir / "store", site.dir / "copy", site.dir / "night.dat"
        processes = {
            "in": {"kind": "live", "size": 8},
            "out": {"kind": "write_file", "path": str(file), "replace": True},
        }
        site.kahn(store, "submit", site.network("monday", processes, [("in", "out")]))
        site.run("cp", "-a", store, copy)

        workers = site.workers(store, 1, "--allow-programs")
        site.kahn(store, "feed", "monday", "in", input=SKY)
        site.kahn(store, "wait", "monday")
        if then == "the label is deleted":
            (site.dir / ".night.dat.kahn").unlink()
        elif then == "the next job has written it":
            site.kahn(store, "submit", site.network("tuesday", processes, [("in", "out")]))
            site.kahn(store, "feed", "tuesday", "in", input=SKY)
            site.kahn(store, "wait", "tuesday")
        site.kill(*workers)
        assert file.read_bytes() == SKY

        site.workers(copy, 1, "--allow-programs")
        site.kahn(copy, "wait", "monday", check=False, timeout=10)
        left = len(file.read_bytes()) if file.exists() else 0
        if left != len(SKY):
            return (
                f"once {then}, a worker of the copy cuts the original's file from {len(SKY)} bytes to {left}"
            )


if trial(None):
    print("the control has failed")
    sys.exit(2)
wrong = filter(None, map(trial, ["the label is deleted", "the next job has written it"]))
verdict("; ".join(wrong), "the copy left the file alone")
