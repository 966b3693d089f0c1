"""A capture journals three antennas, which go to sinks. The job takes only the first five tokens of one.

Right: the input of the other two is freed once it is used. With --control, the job reads all of the first too."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, SECOND, Antennas
from _harness.networks import network
from _harness.ports import free_port
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

STATIONS = range(3)

with Site() as site:
    processes = {"first": {"kind": "slice", "take": 10**9 if "--control" in sys.argv else 5}}
    channels = ["antenna_0>first", "first>out_0", *(f"antenna_{n}>out_{n}" for n in STATIONS[1:])]
    for n in STATIONS:
        processes |= {f"antenna_{n}": {"kind": "live", "size": 10 * FRAME}, f"out_{n}": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, channels)))
    site.launch_worker()
    port = free_port()
    addresses = "--listen", f"127.0.0.1:{port}", "--senders", "127.0.0.1"
    site.launch(KAHN, "capture", "night", *addresses, "--stations", "0-2", "--sample-rate", RATE)
    antennas = Antennas({n: [port] for n in STATIONS})
    until(lambda: site.saved("night", "out_1") > 5 * SECOND, 30, "some is saved")
    freed = lambda: site.status("night")["live_sources"]["antenna_1"]["trimmed"]
    is_freed = comes_true(lambda: freed() > 3 * SECOND, 20)
    antennas.stop()
    used = site.saved("night", "out_1")
    verdict(
        not is_freed and f"{used} bytes of `antenna_1` are used and saved, and {freed()} are freed",
        "used input is freed",
    )
