"""S3 is behind a gateway that answers 404 to everything for three seconds, as some do while they have no server behind
them. A capture and a feeder are writing.

Right: they ride that out, as the worker does, and every frame is saved. With --control, the gateway answers 502."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, Antennas, samples
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.ports import free_port
from _harness.s3_proxy import S3Proxy
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

SECONDS = 12
ANSWER = (502, "BadGateway") if "--control" in sys.argv else (404, "NotFound")

with Site() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    gateway = S3Proxy(minio, lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/store", gateway.url
    until(lambda: site.call("init", "--etcd", etcd.url, check=False).returncode == 0, 60, "init", 0.5)
    processes = {name: {"kind": "live", "size": FRAME} for name in ("antenna_0", "notes")}
    processes |= {name: {"kind": "sink"} for name in ("out", "log")}
    site.call("submit", site.network_file(network("night", processes, ["antenna_0>out", "notes>log"])))
    site.launch_worker()
    site.await_workers(1)
    port, start = free_port(), int(time.time()) + 3
    stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS, "--lateness", 1
    addresses = "--listen", f"127.0.0.1:{port}", "--senders", "127.0.0.1"
    producer = "sh", "-c", f"for n in $(seq {5 * SECONDS}); do printf %{FRAME}s $n; sleep 0.25; done"
    commands = {
        "capture": site.launch(KAHN, "capture", "night", *addresses, *stream),
        "feed": site.launch(KAHN, "feed", "night", "notes", "--", *producer),
    }
    antennas = Antennas({0: [port]})
    until(lambda: site.saved("night") > 2 * FPS * FRAME, 30, "some is saved")
    gateway.rule = lambda *_: ANSWER
    time.sleep(3)
    gateway.rule = lambda *_: None
    assert comes_true(lambda: all(it.poll() is not None for it in commands.values()), 40)
    antennas.stop()
    if not (failed := {name: it for name, it in commands.items() if it.returncode}):
        site.call("wait", "night")
    for name, command in failed.items():
        print(f"{name}: {command.log.read_text().strip().splitlines()[-1]}")
    saved, frames = site.call("cat", "night", "out").stdout, range(FPS, SECONDS * FPS)
    lost = sum(saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n) for n in frames)
    verdict(
        (failed or lost) and f"these exited 1: {', '.join(failed)}; {lost} of {len(frames)} frames are lost",
        "both rode it out, and every frame is saved",
    )
