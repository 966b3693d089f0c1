"""A bucket that answered one put with 503 SlowDown is mirrored to a directory, key for key, which `init --moved` adopts.
Right: the job's output reads the same as in the bucket, or the move is refused. The control has no 503."""

from _operators import *


def trial(throttles):
    with Site() as site:
        bucket, folder = "s3://kahn/array", site.dir / "moved"
        etcd, minio = Etcd(site).start(), Minio(site).start()
        refused = []

        def rule(method, path):
            if throttles and method == "PUT" and "/chapters/" in path and not refused:
                refused.append(path)
                return 503, "SlowDown"

        site.env["AWS_ENDPOINT_URL"] = S3Proxy(minio, rule).url
        site.kahn(bucket, "init", "--etcd", etcd.url)
        workers = site.workers(bucket)
        processes = {
            "n": {"kind": "count", "tokens": 8000, "rate": 1000, "size": 64},
            "out": {"kind": "sink"},
        }
        site.kahn(bucket, "submit", site.network("night", processes, [("n", "out")]))
        site.kahn(bucket, "wait", "night")
        until(lambda: any("/chapters/" in key for key in minio.keys("array/")), 20, "a chapter is closed")
        time.sleep(4)
        site.kill(*workers)
        whole = site.kahn(bucket, "cat", "night", "out").stdout
        assert len(whole) == 8000 * 64

        minio.mirror_to("array", folder)
        moved = site.kahn(folder, "init", "--moved", check=False)
        print(f"503s: {len(refused)}; init --moved exited {moved.returncode} ({moved.said})")
        if moved.returncode != 0:
            return throttles
        cat = site.kahn(folder, "cat", "night", "out", check=False)
        print(f"  cat exited {cat.returncode} with {len(cat.stdout)} of {len(whole)} bytes ({cat.said})")
        return cat.stdout == whole


assert trial(False), "the control fails"
verdict(
    not trial(True)
    and "a whole copy of a bucket was adopted as a directory, and its saved output cannot be read",
    "the moved store has all of its output",
)
