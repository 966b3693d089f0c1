"""MinIO's drive is copied with `cp -a`, and a second MinIO serves the copy at another address. `kahn rm` is run against it while the original is down.
Right: the copy is refused, so the original keeps its job. In the control the original is up."""

from _operators import *


def trial(is_down):
    with Site() as site:
        store, etcd, first = "s3://kahn/array", Etcd(site).start(), Minio(site, "first").start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("monday", processes, [("n", "out")]))
        workers = site.workers(store, 1)
        site.kahn(store, "wait", "monday")
        time.sleep(4)
        site.kill(*workers, first.child)

        second = Minio(site, "second")
        site.run("cp", "-a", "first/.", "second")
        second.start()
        if not is_down:
            first.start()
        removal = site.kahn(store, "rm", "monday", check=False, env={"AWS_ENDPOINT_URL": second.url})
        if is_down:
            first.start()
        monday = site.kahn(store, "cat", "monday", "out", check=False)
        print(
            f"down: {is_down}; on the copy, rm exited {removal.returncode} ({removal.said[:150]})\n"
            f"  on the original, cat exited {monday.returncode} ({monday.said})"
        )
        return len(monday.stdout) == 8000


assert trial(False), "the control fails"
verdict(
    not trial(True) and "after `rm` on the copy, the original's output cannot be read", "the copy was refused"
)
