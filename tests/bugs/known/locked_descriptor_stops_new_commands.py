"""A bucket serves everything but kahn-store.json, as MinIO does while a dead server holds that key's lock.
Right: a command works meanwhile, on a machine that has used the store, unless that file has been written since."""

from _known import *

from _harness.proxy import Proxy as PlainProxy

with Site() as site:
    store, minio = bucket(site)
    locked, withheld = [], []

    def withhold(request):
        if any(key in request for key in locked):
            withheld.append(request)
            time.sleep(120)

    link = PlainProxy(minio.port, withhold)

    def submits(name):
        processes = {"source": {"kind": "count"}, "out": {"kind": "sink"}}
        network = site.network(name, processes, [("source", "out")])
        env = {"AWS_ENDPOINT_URL": link.url, "XDG_STATE_HOME": str(site.dir / "state")}
        code = site.start(KAHN, "submit", network, "--store", store, env=env).wait()
        exists = site.kahn(store, "status", name, check=False).returncode == 0
        assert exists == (code == 0), f"submit exited with {code}"
        return exists

    assert submits("first"), "it fails with nothing withheld"
    locked.append(b"/kahn-store.json ")
    faults = ["submit needed that key"] * (not submits("second"))
    assert withheld, "nothing asked for that key"
    site.kahn(store, "init", "--new-key")
    faults += ["submit went by an outdated copy"] * submits("third")
verdict("; ".join(faults), "submit did without that key, until the file was written")
