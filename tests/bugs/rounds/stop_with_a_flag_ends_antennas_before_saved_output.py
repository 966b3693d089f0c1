"""`stop --fill-gaps` is run on a night while one stage is in a long replay. So the leader cannot choose the stop's position yet,
and the other sinks go on saving. The night is then cancelled, or with `--outage` all workers die. The waiting `stop` now ends
the antenna where it was when the stop began, which is before output that is saved. At its next run the night fails for good,
as not deterministic, and the slow branch never gets the released samples. A worker that is silent for 2 s does as well as
the replay.

Right: the night finishes, and all sinks have the same right samples. The control runs `stop` with no flag.
"""

import sys
import time

from _harness.antennas import RATE, SECOND
from _harness.networks import network
from _harness.verdicts import conclude
from _harness.waits import comes_true, until
from antennas._nights import IS_CONTROL, Cluster, require

STAGES = "busy", "slow"

with Cluster(3) as c:
    for flags in c.flags:
        flags.append("--allow-programs")
    c.start_all()
    routes = c.map({0: None}, "--spares", 0)
    start = int(time.time()) + 3
    c.send(routes, start)
    antenna = {"station": 0, "sample_rate": RATE, "start": start}
    processes = {
        "antenna_0": {"kind": "live", "size": SECOND // 2, "antenna": antenna, "group": "a"},
        "fork": {"kind": "fork", "group": "a"},
        "out_0": {"kind": "sink", "group": "a"},
    }
    channels = ["antenna_0>fork", "fork.0>out_0"]
    for port, name in enumerate(STAGES, 1):
        # It passes its tokens on, and takes its time while a file of its name exists.
        line = f"while [ -e {c.dir / name} ]; do : > {c.dir / name}.waits; sleep 0.1; done; cat"
        processes[name] = {"kind": "command", "command": ["sh", "-c", line], "size": SECOND, "group": name}
        processes[f"{name}_out"] = {"kind": "sink", "group": name}
        channels += [(f"fork.{port}>{name}", {"capacity": "16MiB"}), f"{name}>{name}_out"]
    file = c.network_file(network("night", processes, channels, lockstep=True))
    c.kahn("submit", file, "--workers", 3)
    until(lambda: c.saved("night", "slow_out") >= SECOND, 60, "the night saves")

    def durable():
        return c.status("night")["live_sources"]["antenna_0"]["durable"]

    # One long firing keeps checkpoints back, so that the other stage surely has something to replay.
    (c.dir / "busy").touch()
    until((c.dir / "busy.waits").exists, 30, "the long firing begins")
    ahead = until(durable, 30, "the holders answer") + 2 * SECOND
    until(lambda: c.saved("night", "slow_out") > ahead, 60, "the other branch saves on")
    c.kill(0, 1, 2)
    (c.dir / "busy").unlink()
    (c.dir / "slow").touch()
    c.start_all()
    until((c.dir / "slow.waits").exists, 60, "the replay begins")
    ahead = until(durable, 30, "the holders answer") + SECOND
    until(lambda: c.saved("night", "out_0") > ahead, 60, "the night saves again")

    stop = c.launch(c.binary, "stop", "night", *["--fill-gaps"] * (not IS_CONTROL))
    until(lambda: c.status("night")["stop"], 30, "the stop is recorded")
    ahead = until(durable, 30, "the holders answer") + 5 * SECOND
    comes_true(lambda: c.saved("night", "out_0") > ahead, 20)
    require(not c.status("night")["stop"]["positions"], "the stop got its position")
    if "--outage" in sys.argv:
        c.kill(0, 1, 2)
    else:
        c.kahn("cancel", "night")
    print("stop exits", stop.wait(60), stop.log.read_text().strip())
    (c.dir / "slow").unlink()
    if "--outage" in sys.argv:
        c.start_all()
    print(f"{c.saved('night', 'out_0')} bytes are saved, and the antenna now has {durable()}")
    c.kahn("submit", file, "--workers", 3)
    comes_true(lambda: c.status("night")["state"] in ("finished", "failed"), 60)
    status = c.status("night")
    outputs = {name: c.kahn("cat", "night", name).stdout for name in status["sinks"]}
    is_whole = len(set(outputs.values())) == 1 and not c.judge("night", 0, start)[1]
    lengths = {name: len(output) for name, output in outputs.items()}
    outcome = f"the night is {status['state']} with {lengths}: {status['cause']}"
    conclude(status["state"] != "finished" or not is_whole, outcome, outcome)
