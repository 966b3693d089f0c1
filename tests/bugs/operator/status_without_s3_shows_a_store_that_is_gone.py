"""A machine has once looked at a rehearsal's job. The prefix is then emptied and set up again, and the real night has the same name.
While S3 is slow, that machine asks for the night's status.
Right: it shows the night that runs, or fails. With --control the machine has looked once since the new `init`."""

from _ops import *

with Site() as site:
    minio, etcd, store = Minio(site).start(), Etcd(site).start(), "s3://kahn/array"
    is_slow = threading.Event()
    site.env["AWS_ENDPOINT_URL"] = S3Proxy(minio, lambda *_: time.sleep(3) if is_slow.is_set() else None).url
    home = lambda name: {"HOME": str(site.dir / name), "XDG_STATE_HOME": str(site.dir / name / "state")}
    site.env |= home("operator")
    look = lambda: site.kahn(store, "status", "night", "--json", env=home("monitor"), check=False)
    network = lambda **more: site.network(
        "night", {"sky": {"kind": "count", **more}, "out": {"kind": "sink"}}, ["sky>out"]
    )

    site.kahn(store, "init", "--etcd", etcd.url)
    site.kahn(store, "run", network(tokens=1000), "--workers", 1)
    assert json.loads(look().stdout)["state"] == "finished"
    for key in minio.keys("array/"):
        minio.call("DELETE", key)

    site.kahn(store, "init", "--etcd", etcd.url)
    site.kahn(store, "submit", network(rate=10))
    if CONTROL:
        look()
    is_slow.set()
    seen = look()
    status = json.loads(seen.stdout) if seen.returncode == 0 else {"state": seen.said}
    print(status)
    verdict(
        status["state"] == "finished"
        and f"a night that has not begun is shown as finished, with {status['sinks']['out']['saved_bytes']} bytes saved",
        "it does not show the old store's job",
    )
