"""Two captures hear one antenna, and cannot reach each other. The first misses one frame while S3 refuses puts, and is then
restarted. The second hears every frame, and has room for the whole outage, which ends a little later for it.

Right: every frame is saved. Control: the first misses no frame, so it leaves no question behind.
"""

import sys
import time

from _harness.antennas import FRAME, RATE, Antennas, samples, spans
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.processes import end
from _harness.s3_proxy import S3Proxy
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

DOWN_AT, MISSED_AT, RESTARTED_AT, UP_AT, SECONDS, LATENESS = 3, 5, 12, 24, 30, 2

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    proxies = [S3Proxy(minio, lambda *_: None) for _ in range(2)]
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/store", proxies[0].url
    until(lambda: site.call("init", "--etcd", etcd.url, check=False).returncode == 0, 60, "init", 0.5)
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["antenna_0>out"]))
    site.call("submit", file)
    ports, nowhere, start = [free_port(), free_port()], free_port(), int(time.time()) + 4

    def capture(port):
        addresses = "--listen", f"127.0.0.1:{port}", "--peer", f"127.0.0.1:{nowhere}"
        stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS
        more = "--senders", "127.0.0.1", "--lateness", LATENESS
        env = {"AWS_ENDPOINT_URL": proxies[ports.index(port)].url}
        return site.launch(KAHN, "capture", "night", *addresses, *stream, *more, env=env)

    antennas = Antennas({0: ports})
    if "--control" not in sys.argv:
        antennas.loses = lambda station, frame, port: (frame, port) == ((start + MISSED_AT) * FPS, ports[0])
    captures = [capture(port) for port in ports]
    sleep_until(start + DOWN_AT)
    for s3 in proxies:
        s3.rule = lambda method, path: (503, "ServiceUnavailable") if method == "PUT" else None
    sleep_until(start + RESTARTED_AT)
    end(captures[0])
    captures[0] = capture(ports[0])
    sleep_until(start + UP_AT)
    for s3 in proxies:
        s3.rule = lambda *_: None
        time.sleep(6)
    assert [it.wait(60) for it in captures] == [0, 0]
    antennas.stop()
    assert antennas.worst_delay < LATENESS / 2, "the sender was late"
    site.call("run", file, "--workers", 1)
    saved = site.call("cat", "night", "out").stdout
    heard = range(FPS, SECONDS * FPS)
    lost = [n for n in heard if saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n)]
    verdict(lost and f"frames that a capture held are zeros: {spans(lost)}", "every frame is saved")
