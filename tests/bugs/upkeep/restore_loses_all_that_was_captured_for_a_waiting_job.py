"""A capture journals an antenna for a job that waits for workers. `status` shows 20 s as durable, and is `confirmed`. etcd is then lost,
and an older snapshot is put back with `init --restored`. The samples' objects are all in the store.

Right: at most the last few seconds are given up, as for a job that runs. With --control the job runs."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, SECOND, Antennas
from _harness.etcd import Etcd
from _harness.networks import network
from _harness.ports import free_port
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until

SECONDS, FEW = 20, 10

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["antenna_0>out"])))
    etcd.save()
    running = [site.launch_worker()] if "--control" in sys.argv else []
    port, start = free_port(), int(time.time()) + 2
    stream = "--stations", 0, "--sample-rate", RATE, "--start", start
    listen = "--listen", f"127.0.0.1:{port}", "--senders", "127.0.0.1"
    running.append(site.launch(KAHN, "capture", "night", *listen, *stream))
    antennas = Antennas({0: [port]})
    durable = lambda status: status["live_sources"]["antenna_0"]["durable"] / SECOND
    until(lambda: durable(site.status("night")) >= SECONDS, 60, "the capture journals", 0.5)
    before = site.status("night")
    assert before["confirmed"]
    end(*running)
    antennas.stop()

    etcd.restore()
    print(site.call("init", "--restored", "--take-over").said)
    after = durable(site.status("night"))
    verdict(
        after < durable(before) - FEW
        and f"{durable(before)} s were shown as durable, and {after} s are left",
        f"{after} s of {durable(before)} s are left",
    )
