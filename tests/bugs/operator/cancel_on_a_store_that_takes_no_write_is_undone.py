"""A job is cancelled while its bucket takes no put at all. Then etcd is restored from an earlier snapshot. Right: the restore
is noticed, or the `cancel` exited 1, as do a second one and `rm`, though they act. In the control the bucket takes puts."""

from _operators import *

STORE = "s3://kahn/array"


def is_undone_unnoticed(is_full):
    with Site() as site:
        etcd, minio = Etcd(site).start(), Minio(site).start()
        proxy = S3Proxy(minio, lambda *_: None)
        site.env["AWS_ENDPOINT_URL"] = proxy.url
        site.kahn(STORE, "init", "--etcd", etcd.url)
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("sky", "out")]))
        etcd.save()
        proxy.rule = lambda method, _: is_full and method == "PUT" and (403, "QuotaExceeded")
        cancel = site.kahn(STORE, "cancel", "night", check=not is_full)
        assert site.status(STORE, "night")["state"] == "cancelled"
        if is_full:
            for command in "cancel", "rm":
                done = site.kahn(STORE, command, "night", check=False)
                assert done.returncode == 1 and "take a new snapshot" in done.said, done
            assert not minio.keys("array/objects/jobs/"), "the full store cannot be emptied"
        proxy.rule = lambda *_: None
        etcd.restore()
        status = site.kahn(STORE, "status", "night", "--json", check=False)
        print(f"full: {is_full}: {cancel.said} {status.said}")
        return (
            cancel.returncode == status.returncode == 0 and json.loads(status.stdout)["state"] != "cancelled"
        )


assert not is_undone_unnoticed(False), "the control fails"
verdict(is_undone_unnoticed(True) and "the `cancel` is undone, unnoticed", "the restore is noticed")
