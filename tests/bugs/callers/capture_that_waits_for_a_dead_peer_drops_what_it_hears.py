"""Two captures hear one antenna, each with a `--memory` of 3 s of samples, which `capture` accepts. One is killed. Later the other misses one
packet. The store is well throughout.

docs/promises.md: "Destroying one of two captures leaves no gap", but for a packet that reached only the destroyed one.
Right: only the missed frame is zeros. With --control the captures have the default memory."""

import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, SECOND, Antennas, samples, spans
from _harness.networks import network
from _harness.ports import free_port
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until

SECONDS, MISSED = 12, 5 * FPS

with Site() as site:
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["antenna_0>out"]))
    site.call("submit", file)
    ports, start = [free_port(), free_port()], int(time.time()) + 4

    def capture(own, peer):
        addresses = "--listen", f"127.0.0.1:{own}", "--peer", f"127.0.0.1:{peer}", "--senders", "127.0.0.1"
        stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS
        memory = () if "--control" in sys.argv else ("--memory", 3 * SECOND)
        return site.launch(KAHN, "capture", "night", *addresses, *stream, *memory)

    antennas = Antennas({0: ports})
    antennas.loses = lambda station, frame, port: frame == start * FPS + MISSED
    lasting, doomed = capture(*ports), capture(*ports[::-1])
    sleep_until(start + 2)
    doomed.send_signal(globals().get("FAULT", signal.SIGKILL))
    assert lasting.wait(60) == 0
    antennas.stop()
    site.call("run", file, "--workers", 1)
    saved = site.call("cat", "night", "out").stdout
    heard = [n for n in range(FPS, SECONDS * FPS) if n != MISSED]
    lost = [n for n in heard if saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n)]
    print(lasting.log.read_text()[-600:])
    verdict(
        lost and f"{len(lost)} frames that the capture heard in time are zeros: {spans(lost)}",
        "only the missed frame is a gap",
    )
