"""Two captures hear one antenna, and each misses a tenth of its frames, but never the same one. They cannot reach each other.
Both reach the store. With --outage, S3 also refuses puts from 5 to 14 s.

Right: every frame is saved. With --control, they can reach each other."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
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

SECONDS, LATENESS = 16, 2


class Link(Proxy):
    def filters(self):
        def passed(data, _):
            return data if "--control" in sys.argv else None

        return passed, passed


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

    antennas = Antennas({0: ports})
    antennas.loses = lambda station, frame, port: frame % 10 == 5 * ports.index(port)
    captures = [capture(*ports), capture(*ports[::-1])]
    if "--outage" in sys.argv:
        sleep_until(start + 5)
        s3.rule = lambda method, path: (503, "ServiceUnavailable") if method == "PUT" else None
        sleep_until(start + 14)
        s3.rule = lambda *_: None
    assert [it.wait(60) for it in captures] == [0, 0]
    antennas.stop()
    assert antennas.worst_delay < LATENESS / 2, "the sender was late"
    site.call("run", file, "--workers", 1)
    saved = site.call("cat", "night", "out").stdout
    heard = range(FPS, SECONDS * FPS)
    lost = [n for n in heard if saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n)]
    verdict(
        lost and f"{len(lost)} frames that a capture heard in time are zeros: {spans(lost)}",
        "every frame that a capture heard is saved",
    )
