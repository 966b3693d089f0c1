"""A capture's antenna loses a frame every second. After 12 s the operator ends the capture with Ctrl-C, and the job with
`kahn stop`.

Right: the job's `gap` events count every byte of the gaps. With --control, the job is stopped first."""

import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, Antennas
from _harness.networks import network
from _harness.ports import free_port
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, sleep_until, until

with Site() as site:
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["antenna_0>out"])))
    site.launch_worker()
    port, start = free_port(), int(time.time()) + 3
    stream = "--stations", 0, "--sample-rate", RATE, "--start", start
    capture = site.launch(
        KAHN,
        *("capture", "night", "--listen", f"127.0.0.1:{port}", "--senders", "127.0.0.1", *stream),
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    antennas = Antennas({0: [port]})
    antennas.loses = lambda station, frame, port: frame % FPS == 50
    told = lambda: sum(it["gap_bytes"] for it in site.events("night") if it["event"] == "gap")
    gaps = lambda: site.status("night")["live_sources"]["antenna_0"]["gap_bytes"]
    sleep_until(start + 12)
    until(lambda: gaps() >= told() + 2 * FRAME, 20, "gaps come after the last event")
    if "--control" not in sys.argv:
        capture.send_signal(signal.SIGINT)
        capture.wait(20)
    site.call("stop", "night")
    capture.wait(20)
    antennas.stop()
    verdict(
        not comes_true(lambda: told() == gaps(), 10)
        and f"the finished job has {gaps()} bytes of gaps, and its events count {told()}",
        "the events count every byte of the gaps",
    )
