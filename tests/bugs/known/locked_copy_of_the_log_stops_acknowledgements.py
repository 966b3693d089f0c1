"""A bucket answers no request that names a mark or a copy of the log that it has at one moment, as MinIO does while a dead server
holds a key's lock. It lists them, and takes new keys.

Right: a feeder that was running goes on acknowledging, a new one does too, and a command returns. What they have acknowledged
outlasts the loss of etcd. With --control nothing is locked."""

import subprocess
import sys
import threading

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.proxy import Proxy
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true

TOKEN, PATIENCE = b"the sky!", 90
locked, withheld = [], []


def withhold(request):
    # A listing takes no lock. A delete of many keys names them in its body.
    if b"list-type=2" not in request and any(key in request for key in locked):
        withheld.append(request)
        threading.Event().wait()


def submit(name):
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    return site.launch(KAHN, "submit", site.network_file(network(name, processes, ["sky>out"])))


class Feeder:
    def __init__(self, job):
        words = [KAHN, "feed", job, "sky", "--acks"]
        self.process = site.launch(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.sent = self.acknowledged = 0
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            self.acknowledged = int(line)

    def takes_a_token(self):
        self.process.stdin.write(TOKEN)
        self.process.stdin.flush()
        self.sent += len(TOKEN)
        return comes_true(lambda: self.acknowledged == self.sent, PATIENCE, 0.01)

    def ends(self):
        self.process.stdin.close()
        return succeeds(self.process)


def succeeds(process):
    comes_true(lambda: process.poll() is not None, PATIENCE)
    return process.poll() == 0


def first_fault():
    running = Feeder("running")
    # After these it has a few copies left to add before it makes a whole one, which replaces the others.
    assert all(running.takes_a_token() for _ in range(55)), "it fails with nothing locked"
    if "--control" not in sys.argv:
        locked.extend(key.encode() for key in minio.keys("array/") if "/marks/" in key)
        assert any(b"/copies/" in key for key in locked)
    if not (all(running.takes_a_token() for _ in range(12)) and running.ends()):
        return (
            f"the running feeder has acknowledged {running.acknowledged} of {running.sent} bytes, and waits"
        )
    new = Feeder("new")
    if not (new.takes_a_token() and new.ends()):
        return f"the new feeder has acknowledged {new.acknowledged} of {new.sent} bytes, and waits"
    if not succeeds(submit("later")):
        return "`submit` does not return"
    assert withheld or not locked, "nothing asked for those keys"

    locked.clear()
    etcd.restore()
    site.call("init", "--restored", "--take-over", "--catch-up")
    site.status("later")
    for job, feeder in ("running", running), ("new", new):
        if (source := site.status(job)["live_sources"]["sky"])["durable"] != feeder.sent:
            return f"acknowledged input is gone: {source}"


with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    link = Proxy(minio.port, withhold)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", link.url
    site.call("init", "--etcd", etcd.url)
    assert succeeds(submit("running")) and succeeds(submit("new"))
    etcd.save()
    verdict(first_fault(), "all was acknowledged beside the locked keys, and has outlasted etcd")
