"""A bucket's backup is put back key by key, and etcd's snapshot on a new server. Right: after one `kahn init --restored --take-over`, a job makes
its `write_file`'s file. In the control, the backup goes to a bucket of that name on another server, takes nothing over, and
leaves the file to the original."""

from _operators import *

STORE, SKY = "s3://kahn/array", b"the sky!" * 1000


def is_file_made(is_in_place):
    with Site() as site:
        etcd, minio, file = Etcd(site).start(), Minio(site).start(), site.dir / "night.dat"
        site.kahn(STORE, "init", "--etcd", etcd.url)
        processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
        site.kahn(STORE, "submit", site.network("night", processes, [("in", "out")]))
        etcd.save()
        # The descriptor's date counts in seconds.
        time.sleep(1.5)
        target = minio if is_in_place else Minio(site, "second").start()
        for key in minio.keys("array/"):
            assert target.call("PUT", key, body=minio.call("GET", key)[1])[0] == 200
        site.env["AWS_ENDPOINT_URL"] = target.url
        site.kahn(
            STORE,
            "init",
            "--etcd",
            Etcd(site, "other").restore().url,
            "--restored",
            *["--take-over"] * is_in_place,
        )
        site.workers(STORE, 1, "--allow-programs")
        site.kahn(STORE, "feed", "night", "in", input=SKY)
        status = lambda: site.status(STORE, "night")
        until(
            lambda: status()["state"] == "finished" or file.name in (status()["cause"] or ""), 60, "it runs"
        )
        return file.exists() and file.read_bytes() == SKY


assert not is_file_made(False), "the control fails"
verdict(not is_file_made(True) and "the job waits for another `--restored`", "the job made its file")
