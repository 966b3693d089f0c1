"""A capture's peer is dead. etcd is frozen until over half of the capture's memory is used, and the antenna skips one frame
early in that. S3 then takes 0.7 s for each request, which is fast enough for this capture.

Right: the journal passes that frame within 25 s. Control: S3 stays fast.
"""

import signal
import sys
import time

from _harness.antennas import FRAME, RATE, Antennas
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.s3_proxy import S3Proxy
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, sleep_until, until

DOWN_AT, SKIPPED, UP_AT = 2, 3 * FPS, 17
DELAY = 0 if "--control" in sys.argv else 0.7

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    s3 = S3Proxy(minio, lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/store", s3.url
    until(lambda: site.call("init", "--etcd", etcd.url, check=False).returncode == 0, 60, "init", 0.5)
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["antenna_0>out"]))
    site.call("submit", file)
    port, start = free_port(), int(time.time()) + 4
    peer = "--peer", f"127.0.0.1:{free_port()}"
    stream = "--stations", 0, "--sample-rate", RATE, "--start", start
    more = "--senders", "127.0.0.1", "--lateness", 1, "--memory", "2400KiB"
    antennas = Antennas({0: [port]})
    antennas.loses = lambda station, frame, port: frame == start * FPS + SKIPPED
    site.launch(KAHN, "capture", "night", "--listen", f"127.0.0.1:{port}", *peer, *stream, *more)

    def durable():
        return site.status("night")["live_sources"].get("antenna_0", {}).get("durable") or 0

    sleep_until(start + DOWN_AT)
    etcd.child.send_signal(signal.SIGSTOP)
    sleep_until(start + UP_AT)
    s3.rule = lambda *_: time.sleep(DELAY)
    etcd.child.send_signal(signal.SIGCONT)
    has_passed = comes_true(lambda: durable() > (SKIPPED + FPS) * FRAME, 25, 1)
    verdict(
        not has_passed and f"the journal stands at {durable() / FRAME / FPS} s, and newer frames are dropped",
        "the journal has passed the skipped frame",
    )
