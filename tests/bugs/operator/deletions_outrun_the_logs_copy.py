"""A fed job runs on a bucket that fails the log's copies, or that is full for them. Then etcd is restored from an earlier snapshot.
Right: the job goes on. And a bucket that takes no put at all can still be emptied."""

from concurrent.futures import ThreadPoolExecutor

from _operators import *

STORE, INPUT = "s3://kahn/array", os.urandom(32_000)
FULL = 403, "QuotaExceeded"


def set_up(site):
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = S3Proxy(minio, lambda *_: None)
    site.env["AWS_ENDPOINT_URL"] = proxy.url
    site.kahn(STORE, "init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.kahn(STORE, "submit", site.network("night", processes, [("sky", "out")]))
    return etcd, minio, proxy


def use(site, length, seconds=60, can_copy=True):
    words = STORE, "feed", "night", "sky", "--keep-open"
    if can_copy:
        site.kahn(*words, input=INPUT[:length])
    else:
        fed = site.kahn(*words, input=INPUT[:length], check=False, timeout=15)
        assert fed.returncode != 0, "input is acknowledged that the log's copy lacks"
    freed = lambda: site.status(STORE, "night")["live_sources"]["sky"]["trimmed"] == length
    until(freed, seconds, "the input is freed", 0.5)


def restore_fails(site, refusal):
    etcd, _, proxy = set_up(site)
    workers = site.workers(STORE, 1)
    use(site, 8000)
    etcd.save()
    proxy.rule = lambda method, path: method == "PUT" and "/marks/copies/" in path and refusal
    use(site, 16_000, can_copy=False)
    time.sleep(6)
    site.kill(*workers)
    proxy.rule = lambda *_: None
    etcd.restore()
    site.kahn(STORE, "init", "--restored")
    site.workers(STORE, 1)
    site.kahn(STORE, "feed", "night", "sky", input=INPUT, check=False)
    site.kahn(STORE, "wait", "night", check=False, timeout=30)
    saved = site.kahn(STORE, "cat", "night", "out").stdout
    return saved != INPUT and f"after {refusal[1]}, the job is stuck: {site.status(STORE, 'night')['cause']}"


def room_is_not_made(site):
    """The bucket is full for marks and copies until something has been deleted."""
    etcd, minio, proxy = set_up(site)
    etcd.save()
    full_at = len(minio.keys("array/log/"))
    proxy.rule = lambda method, _: method == "PUT" and len(minio.keys("array/log/")) >= full_at and FULL
    site.kahn(STORE, "cancel", "night")
    proxy.rule = lambda *_: None
    etcd.restore()
    return (
        site.kahn(STORE, "status", "night", check=False).returncode == 0 and "a `cancel` is undone, unnoticed"
    )


def cannot_be_emptied(site):
    _, minio, proxy = set_up(site)
    workers = site.workers(STORE, 1)
    use(site, 8000)
    site.kill(*workers)
    proxy.rule = lambda method, _: method == "PUT" and FULL
    for words in ["cancel", "night"], ["export", "night", "archive", "--free"], ["rm", "night"]:
        done = site.kahn(STORE, *words, check=False)
        assert done.returncode == 1 and "the store has not confirmed" in done.said, done
    assert (site.dir / "archive/out.bin").read_bytes() == INPUT[:8000]
    return minio.keys("array/objects/jobs/") and "objects are left"


trials = [
    lambda site: restore_fails(site, (500, "InternalError")),
    lambda site: restore_fails(site, FULL),
    room_is_not_made,
    cannot_be_emptied,
]
with Site() as a, Site() as b, Site() as c, Site() as d, ThreadPoolExecutor() as pool:
    wrongs = list(pool.map(lambda trial, site: trial(site), trials, [a, b, c, d]))
verdict("; ".join(filter(None, wrongs)), "the jobs went on, and the full bucket was emptied")
