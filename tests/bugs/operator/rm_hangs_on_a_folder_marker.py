"""A directory store is moved to a bucket by a tool that keeps folders as empty keys which end in a slash, as s3fs and
DataSync do. `init --moved` takes it, and a job's output is exported and freed.
Right: `rm` ends, for that job and for one that is made later. In the control the copy has no such keys."""

from _operators import *

PROCESSES = {"in": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}


def hung_removals(name, has_markers):
    old, new = site.dir / name, f"s3://kahn/{name}"
    site.kahn(old, "init", "--etcd", etcd.url)
    site.kahn(old, "run", site.network("moved", PROCESSES, [("in", "out")]))
    for path in old.rglob("*"):
        key = f"{name}/{path.relative_to(old)}"
        if path.is_file():
            assert minio.call("PUT", key, body=path.read_bytes())[0] == 200
        elif has_markers:
            assert minio.call("PUT", key + "/")[0] == 200
    site.kahn(new, "init", "--moved")
    site.kahn(new, "export", "moved", f"{name}-archive", "--free")
    site.kahn(new, "run", site.network("next", PROCESSES, [("in", "out")]))
    codes = {job: site.kahn(new, "rm", job, check=False, timeout=90).returncode for job in ("moved", "next")}
    left = [key for key in minio.keys(f"{name}/objects/jobs/") if not key.endswith("/")]
    print(f"markers: {has_markers}; rm gave {codes}, and left {len(left)} objects")
    return [job for job, code in codes.items() if code] or left


with Site() as site:
    minio, etcd = Minio(site).start(), Etcd(site).start()
    assert not hung_removals("plain", False), "the control fails"
    hung = hung_removals("marked", True)
verdict(hung and f"rm did not finish: {hung}", "rm deleted both jobs")
