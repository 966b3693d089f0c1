"""`cat --follow` reads a tail from a bucket that is slow for this client alone: its puts take 2.5 s, as behind a busy uplink.
Right: it keeps up, since its reads are quick. In the control, its puts are quick too."""

from _operators import *

STORE = "s3://kahn/array"


def trial(delay):
    with Site() as site:
        etcd, minio = Etcd(site).start(), Minio(site).start()
        proxy = S3Proxy(minio, lambda *_: None)
        site.env["AWS_ENDPOINT_URL"] = proxy.url
        site.kahn(STORE, "init", "--etcd", etcd.url)
        near = {"AWS_ENDPOINT_URL": minio.url}
        processes = {"n": {"kind": "count", "rate": 2000}, "tap": {"kind": "tail", "bytes": "1KiB"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("n", "tap")]))
        site.workers(STORE, 1, env=near)
        until(lambda: site.saved(STORE, "night", "tap", env=near), 60, "output is saved")
        shown = site.dir / "shown"
        follower = site.start(
            KAHN, "cat", "--store", STORE, "night", "tap", "--follow", stdout=shown.open("wb")
        )
        until(lambda: shown.stat().st_size, 60, "it follows")
        proxy.rule = lambda method, _: time.sleep(delay * (method == "PUT"))
        time.sleep(15)
        proxy.rule = lambda *_: None
        wanted = site.saved(STORE, "night", "tap", env=near) // 8
        newest = lambda: int.from_bytes(shown.read_bytes()[-8:], "little")
        try:
            until(lambda: newest() >= wanted or follower.poll() is not None, 20, "it keeps up")
        except TimeoutError:
            return f"20 s after the link has recovered, it stands at token {newest()} of {wanted}: {follower.log.read_text()}"
        return follower.poll() is not None and f"it exited {follower.poll()}: {follower.log.read_text()}"


assert not trial(0), "the control fails"
verdict(trial(2.5), "the follower kept up")
