"""A night's antennas fall silent within a token, and all workers die. `stop --fill-gaps` exits 0, and says that the job "finishes when
it next runs". Once the workers are back, it runs for ever: nothing fills that token up.

docs/commands.md: a recorded stop "says so if that run must wait for input". Right: the job finishes, or `stop` says that it may not.
With --control the antennas go on sending."""

import time

from _harness.antennas import RATE, SECOND
from _harness.networks import network
from _harness.verdicts import conclude, verdict
from _harness.waits import until
from antennas._nights import IS_CONTROL, Cluster

with Cluster(3, "128MiB") as c:
    c.start_all()
    routes = c.map({0: None}, "--spares", 0)
    start = int(time.time()) + 3
    c.send(routes, start, delay=lambda _, second, __: 0 if IS_CONTROL or second < 3.5 else None)
    antenna = {"station": 0, "sample_rate": RATE, "start": start}
    processes = {"antenna_0": {"kind": "live", "size": SECOND, "antenna": antenna}, "out": {"kind": "sink"}}
    c.kahn("submit", c.network_file(network("night", processes, ["antenna_0>out"], lockstep=True)))
    until(lambda: c.status("night")["live_sources"]["antenna_0"]["durable"] > 3 * SECOND, 60, "samples come")
    c.kill(0, 1, 2)
    said = c.kahn("stop", "night", "--fill-gaps").stdout.decode().strip()
    if "finishes when it next runs" not in said:
        verdict("", said)
    c.start_all()
    until(lambda: c.status("night")["stop"]["positions"], 60, "the next run chooses the position")
    is_finished = c.finishes("night", 20)
    conclude(
        not is_finished, f"`stop` said {said!r}, but 20 s into that run it goes on", "the night finishes"
    )
