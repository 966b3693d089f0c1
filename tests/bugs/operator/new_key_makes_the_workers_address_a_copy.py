"""The operator reaches MinIO at an address of their own, such as an SSH tunnel's, and replaces the key. That erases every other address at which
the store was known. The workers exit, as they should; but started again at the address that they always had, they take the store for a possible
copy and wait for ever, since the operator's address is out of their reach and no worker is left to give proof.
Right: as docs/backups.md says, once they are started again, jobs go on from their checkpoints."""

import sys

from _operators import Etcd, Minio, S3Proxy, Site, until, verdict

STORE = "s3://kahn/array"


def trial(is_tunnelled):
    with Site() as site:
        etcd, minio = Etcd(site).start(), Minio(site).start()
        site.kahn(STORE, "init", "--etcd", etcd.url)
        workers = site.workers(STORE, 2)
        processes = {"n": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("n", "out")]))
        until(lambda: site.saved(STORE, "night"), 30, "some is saved", 0.5)

        tunnel = S3Proxy(minio, lambda *_: None)
        site.kahn(STORE, "init", "--new-key", env={"AWS_ENDPOINT_URL": tunnel.url} if is_tunnelled else {})
        tunnel.server.shutdown()
        tunnel.server.server_close()
        until(lambda: all(worker.poll() == 1 for worker in workers), 30, "the workers exit")

        saved, workers = site.saved(STORE, "night"), site.workers(STORE, 2)
        try:
            until(lambda: site.saved(STORE, "night") > saved, 40, "the job goes on", 1)
        except TimeoutError:
            said = [line for line in workers[0].log.read_text().splitlines() if "copy" in line]
            return f"40 s after the workers' restart the job has saved no more: {said[-1:]}"


if trial(is_tunnelled=False):
    print("the control has failed")
    sys.exit(2)
verdict(trial(is_tunnelled=True), "the job went on")
