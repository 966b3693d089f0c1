"""The only worker has died, and etcd takes 2.7 s for each answer. `stop` records its request, and then looks for a leader for ever,
in silence. Each look takes over 5 s, which passes for an outage of the log, so the 10 s of absence begin again.

docs/commands.md: if the job is not running, "`stop` records the request for its next run, and exits 0". Right: it does.
With --control etcd takes 2 s."""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.processes import end
from _harness.proxy import Proxy
from _harness.site import Site
from _harness.verdicts import conclude
from _harness.waits import comes_true, sleep_until, until

DELAY, PATIENCE = 2 if "--control" in sys.argv else 2.7, 120


class Late(Proxy):
    """Each reply comes `delay` seconds late, however many are on their way."""

    delay = 0

    def copy(self, source, target, passed):
        if source.getpeername()[1] != self.target:
            return super().copy(source, target, passed)
        line = ThreadPoolExecutor(1)
        with contextlib.suppress(OSError):
            while data := source.recv(self.most_bytes):
                line.submit(sleep_until, time.time() + self.delay)
                line.submit(target.sendall, data)


with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxy = Late(etcd.port)
    site.env["AWS_ENDPOINT_URL"], site.store = minio.url, "s3://kahn/store"
    site.call("init", "--etcd", proxy.url)
    worker = site.launch_worker()
    processes = {"input": {"kind": "count", "rate": 2}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("job", processes, ["input>out"])))
    until(lambda: site.saved("job"), 60, "the job saves")
    end(worker)

    stop = site.launch(site.binary, "stop", "job")
    until(lambda: site.status("job")["stop"], 30, "the stop is in the log")
    proxy.delay, began = DELAY, time.monotonic()
    comes_true(lambda: stop.poll() is not None, PATIENCE)
    said = f"{time.monotonic() - began:.0f} s, and has said {stop.log.read_text()!r}"
    outcome = f"`stop` {'still waits' if stop.poll() is None else f'exits {stop.poll()}'} after {said}"
    conclude(stop.returncode != 0, outcome, outcome)
