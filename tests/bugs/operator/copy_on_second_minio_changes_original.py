"""MinIO's drive is copied with `cp -a`, and a second MinIO serves the copy. `kahn rm` and a worker are then run against that second server only.
Right: the copy is refused, so the original keeps its jobs and output. The control copies key by key, which gives kahn-store.json a new date."""

from _operators import *


def trial(keeps_dates):
    with Site() as site:
        store, etcd, first = "s3://kahn/array", Etcd(site).start(), Minio(site, "first").start()
        site.kahn(store, "init", "--etcd", etcd.url)
        night = lambda name: site.network(
            name, {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}, [("n", "out")]
        )
        site.kahn(store, "submit", night("monday"))
        workers = site.workers(store)
        site.kahn(store, "wait", "monday")
        site.kill(*workers)
        site.kahn(store, "submit", night("tuesday"))
        time.sleep(1.5)

        second = Minio(site, "second")
        if keeps_dates:
            site.kill(first.child)
            site.run("cp", "-a", "first/.", "second")
            second.start(), first.start()
        else:
            second.start()
            for key in first.keys("array/"):
                assert second.call("PUT", key, body=first.call("GET", key)[1])[0] == 200
        site.env["AWS_ENDPOINT_URL"], copy = first.url, {"AWS_ENDPOINT_URL": second.url}

        removal = site.kahn(store, "rm", "monday", check=False, env=copy)
        [worker] = site.workers(store, 1, env=copy)
        until(
            lambda: worker.poll() is not None or site.status(store, "tuesday")["state"] == "finished",
            30,
            "the worker runs or is refused",
        )
        monday = site.kahn(store, "cat", "monday", "out", check=False)
        saved = site.saved(store, "tuesday")
        objects = [key for key in first.keys("array/objects/jobs/tuesday") if "/output/" in key]
        print(
            f"dates kept: {keeps_dates}; on the copy, rm exited {removal.returncode} and the worker {worker.poll()}\n"
            f"  on the original: cat monday exited {monday.returncode} ({monday.said}); tuesday has {saved} bytes saved, in {len(objects)} objects"
        )
        return len(monday.stdout) == 8000 and saved == 0


assert trial(False), "the control fails"
verdict(
    not trial(True)
    and "commands on the copy removed a job of the original, and saved its other job's output in the copy",
    "the copy was refused",
)
