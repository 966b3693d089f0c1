"""Two captures hear one antenna. After 2 s the first loses the link at which it listens, so it hears neither the antenna nor its peer. It still
reaches the store. The second hears every frame. Three times, S3 answers 503 to all for about 8 s. It recovers just after refusing one of the
second capture's puts, while one of the first's waits for its answer.

Right: every frame is saved, since the second holds them through each outage. With --control, the link stays up."""

import sys
import threading
import time

from _harness.antennas import FRAME, RATE, Antennas, samples, spans
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.proxy import Proxy
from _harness.s3_proxy import S3Proxy
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

SECONDS, LATENESS = 40, 0.9
CUT = 1000 if "--control" in sys.argv else 2


class Link(Proxy):
    def filters(self):
        def passed(data, _):
            return data if time.time() < start + CUT else None

        return passed, passed


class Outage:
    """A rule for the proxy. The first object that it refuses is the hearing capture's."""

    def __init__(self):
        self.first, self.is_other_waiting, self.over = None, False, threading.Event()

    def __call__(self, method, path):
        name = path.partition("~")[0]
        if method == "PUT" and "/journal/" in name:
            self.first = self.first or name
            if name != self.first and not self.is_other_waiting:
                self.is_other_waiting = True
                self.over.wait()
            elif name == self.first and self.is_other_waiting:
                threading.Timer(0.03, self.over.set).start()
        return None if self.over.is_set() else (503, "SlowDown")


with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    s3 = S3Proxy(minio, lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/store", s3.url
    until(lambda: site.call("init", "--etcd", etcd.url, check=False).returncode == 0, 60, "init", 0.5)
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["antenna_0>out"]))
    site.call("submit", file)
    ports, start = [free_port(), free_port()], int(time.time()) + 4

    def capture(own, peer):
        addresses = "--listen", f"127.0.0.1:{own}", "--peer", Link(peer).url.removeprefix("http://")
        stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS
        more = "--senders", "127.0.0.1", "--lateness", LATENESS
        return site.launch(KAHN, "capture", "night", *addresses, *stream, *more)

    def loses(station, frame, port):
        return port == ports[0] and frame >= (start + CUT) * FPS

    antennas = Antennas({0: ports})
    antennas.loses = loses
    captures = [capture(*ports), capture(*ports[::-1])]
    for begins in 4, 16, 28:
        sleep_until(start + begins)
        s3.rule = outage = Outage()
        outage.over.wait(9)
        outage.over.set()
    assert [it.wait(40) for it in captures] == [0, 0]
    antennas.stop()
    assert antennas.worst_delay < LATENESS / 2, "the sender was late"
    site.call("run", file, "--workers", 1)
    saved = site.call("cat", "night", "out").stdout
    heard = range(FPS, SECONDS * FPS)
    lost = [n for n in heard if saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n)]
    verdict(
        lost and f"{len(lost)} frames that the second capture heard in time are zeros: {spans(lost)}",
        "every frame that a capture heard is saved",
    )
