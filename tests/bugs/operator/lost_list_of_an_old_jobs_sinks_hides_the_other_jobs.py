"""A finished job with many sinks, as every observation is, has their list in an object. That object is damaged (in a directory) or gone
(in a bucket), while another job runs. Then `kahn jobs` lists no job at all, and on a bucket the metrics say that the store is down.
Right: the damage costs only its own job. `jobs` names the other, and the metrics show it as healthy, as they do with no damage."""

import sys
import time
import urllib.request

from _operators import KAHN, Etcd, Minio, Site, free_port, until, verdict


def trial(is_bucket, is_damaged):
    with Site() as site:
        store, port = "s3://kahn/store" if is_bucket else site.dir / "store", free_port()
        if is_bucket:
            minio = Minio(site).start()
            site.kahn(store, "init", "--etcd", Etcd(site).start().url)
        processes = {f"n_{n}": {"kind": "count", "tokens": 1} for n in range(300)}
        processes |= {f"out_{n}": {"kind": "sink"} for n in range(300)}
        channels = [(f"n_{n}", f"out_{n}") for n in range(300)]
        site.kahn(store, "submit", site.network("monday", processes, channels))
        processes = {"sky": {"kind": "count", "rate": 10}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("tuesday", processes, [("sky", "out")]))
        site.workers(store, 1)
        site.kahn(store, "wait", "monday")
        objects = lambda: minio.keys("store/objects/jobs") if is_bucket else store.rglob("*")
        (archive,) = until(lambda: [it for it in objects() if str(it).endswith("-archive")], 60, "an archive")
        time.sleep(2)
        if is_damaged and is_bucket:
            minio.call("DELETE", archive)
        elif is_damaged:
            archive.write_bytes(b"?" + archive.read_bytes()[1:])

        watch = site.start(KAHN, "watch", "--store", store, "--http", port)
        jobs = site.kahn(store, "jobs", check=False, timeout=20)
        try:
            until(lambda: "watch at" in watch.log.read_text(), 20, "the server starts")
            metrics = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10).read().decode()
        except OSError as error:
            metrics = str(error)
        wrong = []
        if b"tuesday" not in jobs.stdout:
            wrong.append(f"`jobs` lists nothing, and exits {jobs.returncode} ({jobs.said[-120:]})")
        if "\nkahn_store_up 1" not in metrics:
            wrong.append(f"the metrics lack `kahn_store_up 1` ({metrics[:50]!r})")
        story = f"{'bucket' if is_bucket else 'directory'}, {'damaged' if is_damaged else 'whole'}: "
        print(story + ("; ".join(wrong) or "all is shown"), flush=True)
        return wrong and story + "; ".join(wrong)


if trial(is_bucket=True, is_damaged=False):
    sys.exit(2)
verdict("; ".join(filter(None, [trial(False, True), trial(True, True)])), "the other job is shown")
