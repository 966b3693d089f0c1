"""An observation's dump queues have all grown, and then its worker is replaced by a like one. Right: none has to grow
again, before or after that, since each got its slack at once and kept it."""

from _core import *

from _harness.waits import until

ANTENNAS = 6

with Cluster() as c:
    c.call("init")
    first = c.worker("2GiB")
    c.call("observe", *f"--antennas {ANTENNAS} --seconds 45 --seed 7 --pace 1 --name j --submit".split())
    until(lambda: c.status()["sinks"]["verdicts"]["saved_bytes"] >= 250, 200, "too few verdicts were saved")
    first.kill()
    c.worker("2GiB")
    assert c.wait(timeout=300)["state"] == "finished"
    grown = [e["channel"] for e in c.events() if e["event"] == "grow" and "->gate_" in e["channel"]]
verdict(0 < len(grown) == len(set(grown)), f"{ANTENNAS} dump queues grew {len(grown)} times")
