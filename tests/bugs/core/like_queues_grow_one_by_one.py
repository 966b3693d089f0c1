"""120 antennas run on workers with little spare memory. Right: their dump queues grow some five times each,
with fewer detections in all than there are queues."""

import collections

from _core import *

ANTENNAS = 120
with Cluster() as c:
    c.call("init")
    for _ in range(4):
        c.worker("850MiB")
    c.call("observe", "--antennas", ANTENNAS, "--seconds", 2.5, "--seed", 7, "--name", "j", "--submit")
    assert c.wait(timeout=300)["state"] == "finished"
    grown = [e for e in c.events() if e["event"] == "grow" and "->gate_" in e["channel"]]
reasons = collections.Counter(e["reason"] for e in grown)
verdict(0 < reasons["deadlock"] < ANTENNAS, f"{ANTENNAS} like queues grew so: {dict(reasons)}")
