"""A bucket serves everything but kahn-store.json, as MinIO does while a dead server holds that key's lock.
Right: a command that starts meanwhile works."""

from _known import *

from _harness.proxy import Proxy as PlainProxy

with Site() as site:
    store, minio = bucket(site)
    withheld = []
    link = PlainProxy(minio.port, lambda data: time.sleep(120 * any(key in data for key in withheld)))
    network = site.network("j", {"source": {"kind": "count"}, "out": {"kind": "sink"}}, [("source", "out")])

    def submit():
        return site.start(
            KAHN, "submit", network, "--store", store, env={"AWS_ENDPOINT_URL": link.url}
        ).wait()

    assert submit() == 0, "it fails with nothing withheld"
    withheld.append(b"/kahn-store.json ")
    code = submit()
verdict(code and f"submit exited with {code}", "submit did without that key")
