"""`kahn init --etcd A,B,C` on an existing bucket, where A and B lead to its etcd and C to another (a new member that never joined).
Right: init refuses, every time, and the store works as before. Each try has a store of its own. The control names only A and B."""

from _operators import *

with Site() as site:
    etcd, other, minio = Etcd(site).start(), Etcd(site, "other").start(), Minio(site).start()
    good = [etcd.url, etcd.url.replace("127.0.0.1", "localhost")]

    def trial(number, urls):
        store = f"s3://kahn/array{number}"
        site.kahn(store, "init", "--etcd", etcd.url)
        time.sleep(1.1)
        init = site.kahn(store, "init", "--etcd", ",".join(urls), check=False)
        failures = [
            done.said for _ in range(12) if (done := site.kahn(store, "jobs", check=False)).returncode
        ]
        print(
            f"{len(urls)} addresses: init exited {init.returncode}; then {len(failures)} of 12 commands failed {sorted({said[-150:] for said in failures})}"
        )
        return not failures

    assert trial(0, good), "the control fails"
    spoilt = sum(not trial(number, [*good, other.url]) for number in range(1, 13))
verdict(
    spoilt
    and f"in {spoilt} of 12 tries init recorded an address of another etcd, and commands fail from then on",
    "the store was left as it was",
)
