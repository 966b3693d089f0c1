"""Two captures hear one antenna. The first hears every frame, and the second misses every tenth. The first is cut off from etcd for 10 s, which is
longer than its `--memory` lasts. It still answers the second, which journals on.

Right: every frame is saved. With --control, nothing is cut. The cut is a firewall's rule for the first capture's group, so the script needs root."""

import subprocess
import sys
import time

from _harness.antennas import FRAME, RATE, SECOND, Antennas, samples, spans
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

SECONDS, LATENESS, MEMORY = 18, 0.9, 5 * SECOND
GROUP = 4242

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/store", minio.url
    until(lambda: site.call("init", "--etcd", etcd.url, check=False).returncode == 0, 60, "init", 0.5)
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["antenna_0>out"]))
    site.call("submit", file)
    ports = [free_port(), free_port()]
    start = int(time.time()) + 5

    def capture(own, peer, *within):
        addresses = "--listen", f"127.0.0.1:{own}", "--peer", f"127.0.0.1:{peer}", "--senders", "127.0.0.1"
        stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS
        limits = "--lateness", LATENESS, "--memory", MEMORY
        return site.launch(*within, KAHN, "capture", "night", *addresses, *stream, *limits)

    captures = [capture(*ports, "setpriv", "--regid", GROUP, "--clear-groups")]
    antennas = Antennas({0: ports})
    antennas.loses = lambda station, frame, port: port == ports[1] and frame % 10 == 0
    # The first has written by then, so it is the one that goes on writing.
    until(
        lambda: site.status("night").get("live_sources", {}).get("antenna_0", {}).get("durable"), 30, "input"
    )
    captures.append(capture(*ports[::-1]))
    sleep_until(start + 4)
    if "--control" not in sys.argv:
        rule = f"meta skgid {GROUP} tcp dport {etcd.url.rpartition(':')[2]} drop"
        table = f"table ip cut {{\nchain out {{ type filter hook output priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    sleep_until(start + 14)
    during = site.status("night")["live_sources"]["antenna_0"]["durable"] / SECOND
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=False, capture_output=True)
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
