"""MinIO's drive is copied with `cp -a` to a disk that it then fills (a tmpfs; it needs root), and a second MinIO serves the copy.
`kahn rm` is run against that second server only, to make room. The original's server is up, and within reach.
Right: the copy is refused, so the original keeps its job. In the control the copy's disk has room."""

from _operators import *


def trial(is_full):
    with Site() as site:
        store, etcd, first = "s3://kahn/array", Etcd(site).start(), Minio(site, "first").start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("monday", processes, [("n", "out")]))
        workers = site.workers(store)
        site.kahn(store, "wait", "monday")
        time.sleep(4)
        site.kill(*workers)

        disk = site.dir / "second"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=64m", "kahn-test", disk)
        try:
            second = Minio(site, "second")
            site.kill(first.child)
            site.run("cp", "-a", "first/.", "second")
            second.start(), first.start()
            if is_full:
                site.run("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
                until(
                    lambda: second.call("PUT", "probe", body=b"?")[0] == 507, 20, "MinIO says that it is full"
                )
            removal = site.kahn(store, "rm", "monday", check=False, env={"AWS_ENDPOINT_URL": second.url})
            monday = site.kahn(store, "cat", "monday", "out", check=False)
            print(
                f"full: {is_full}; on the copy, rm exited {removal.returncode} ({removal.said[:150]})\n"
                f"  on the original, cat exited {monday.returncode} ({monday.said})"
            )
            return len(monday.stdout) == 8000
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


assert trial(False), "the control fails"
verdict(not trial(True) and "`rm` on a full copy removed the original's job", "the copy was refused")
