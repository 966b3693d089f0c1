"""A bucket serves everything but kahn-store.json, as MinIO does while a dead server holds that key's lock.
Right: a command works meanwhile, also on a machine that has never used the store. With --control nothing is withheld."""

from _known import *

from _harness.proxy import Proxy as PlainProxy

with Site() as site:
    store, minio = bucket(site)
    is_locked = "--control" not in sys.argv
    link = PlainProxy(
        minio.port, lambda request: time.sleep(600 * (is_locked and b"/kahn-store.json " in request))
    )
    network = site.network(
        "night", {"source": {"kind": "count"}, "out": {"kind": "sink"}}, [("source", "out")]
    )
    env = {"AWS_ENDPOINT_URL": link.url, "XDG_STATE_HOME": str(site.dir / "new-machine")}
    done = site.kahn(store, "submit", network, env=env, check=False, timeout=100)
verdict(done.returncode and f"`submit` exits {done.returncode}: {done.said}", "the job is submitted")
