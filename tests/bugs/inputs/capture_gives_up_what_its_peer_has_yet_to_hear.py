"""Two antennas send to two captures, which reach each other throughout. The routes to the second take 0.5 s longer, and are steady. After 3 s
antenna 0's route to the first fails. The second hears every frame on time by its own route.

Right: every frame is saved. With --control, the route to the second takes only 0.1 s longer."""

import time

from _harness.antennas import FPS, FRAME, RATE, samples, spans
from _harness.networks import network
from _harness.ports import free_port
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from antennas._nights import IS_CONTROL, Antennas

SECONDS, LONGER = 12, 0.1 if IS_CONTROL else 0.5

with Site() as site:
    live, sink = {"kind": "live", "size": 10 * FRAME}, {"kind": "sink"}
    processes = {"antenna_0": live, "antenna_1": live, "out": sink, "other": sink}
    file = site.network_file(network("night", processes, ["antenna_0>out", "antenna_1>other"]))
    site.call("submit", file)
    ports, start = [free_port(), free_port()], int(time.time()) + 4

    def capture(own, peer):
        addresses = "--listen", f"127.0.0.1:{own}", "--peer", f"127.0.0.1:{peer}", "--senders", "127.0.0.1"
        stream = "--stations", "0-1", "--sample-rate", RATE, "--start", start, "--seconds", SECONDS
        return site.launch(KAHN, "capture", "night", *addresses, *stream)

    def delay(station, second, to):
        return LONGER if to == ports[1] else 0 if station or second < 3 else None

    antennas = Antennas({0: ports, 1: ports}, start, delay)
    captures = [capture(*ports), capture(*ports[::-1])]
    assert [it.wait(40) for it in captures] == [0, 0]
    antennas.stop()
    assert antennas.worst_delay < 0.1, "the sender was late"
    site.call("run", file, "--workers", 1)
    saved = site.call("cat", "night", "out").stdout
    lost = [n for n in range(SECONDS * FPS) if saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n)]
    verdict(
        lost and f"{len(lost)} frames that the second capture heard are zeros: {spans(lost)}",
        "every frame that a capture heard is saved",
    )
