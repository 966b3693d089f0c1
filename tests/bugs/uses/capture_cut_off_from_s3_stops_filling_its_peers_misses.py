"""Two captures hear one antenna. The first hears every frame, and the second misses every tenth. S3 refuses the first's
puts for 10 s, which is longer than its `--memory` lasts. Both reach etcd and each other, and the second journals on.

Right: every frame is saved, since the first heard it in time and nothing that it holds is waiting for the store.
With --control, S3 refuses nothing."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, SECOND, Antennas, samples, spans
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.s3_proxy import S3Proxy
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

SECONDS, LATENESS, MEMORY = 18, 0.9, 5 * SECOND

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    site.store = "s3://kahn/store"
    until(lambda: site.call("init", "--etcd", etcd.url, check=False).returncode == 0, 60, "init", 0.5)
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["antenna_0>out"]))
    site.call("submit", file)
    ports, proxy = [free_port(), free_port()], S3Proxy(minio, lambda *_: None)
    start = int(time.time()) + 5

    def capture(own, peer, url):
        addresses = "--listen", f"127.0.0.1:{own}", "--peer", f"127.0.0.1:{peer}", "--senders", "127.0.0.1"
        stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS
        limits = "--lateness", LATENESS, "--memory", MEMORY
        return site.launch(
            KAHN, "capture", "night", *addresses, *stream, *limits, env={"AWS_ENDPOINT_URL": url}
        )

    captures = [capture(*ports, proxy.url)]
    antennas = Antennas({0: ports})
    antennas.loses = lambda station, frame, port: port == ports[1] and frame % 10 == 0
    # The first has written by then, so it is the one that goes on writing.
    until(
        lambda: site.status("night").get("live_sources", {}).get("antenna_0", {}).get("durable"), 30, "input"
    )
    captures.append(capture(*ports[::-1], minio.url))
    sleep_until(start + 4)
    if "--control" not in sys.argv:
        proxy.rule = lambda method, path: (503, "ServiceUnavailable") if method == "PUT" else None
    sleep_until(start + 14)
    during = site.status("night")["live_sources"]["antenna_0"]["durable"] / SECOND
    proxy.rule = lambda *_: None
    assert [it.wait(40) for it in captures] == [0, 0]
    antennas.stop()
    assert antennas.worst_delay < LATENESS / 2, "the sender was late"
    site.call("run", file, "--workers", 1)
    saved = site.call("cat", "night", "out").stdout
    is_saved = lambda n: saved[n * FRAME :][:FRAME] == samples(0, start * FPS + n)
    lost = [n for n in range(2 * FPS, SECONDS * FPS) if not is_saved(n)]
    print(f"after 14 s the journal had {during:.1f} s", captures[0].log.read_text()[-900:], sep="\n")
    verdict(
        lost and f"{len(lost)} frames that the first capture heard in time are zeros: {spans(lost)}",
        "every frame is saved",
    )
