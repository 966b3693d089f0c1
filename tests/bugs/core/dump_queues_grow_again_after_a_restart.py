"""An observation's dump queues have all grown, and then its worker is replaced by a like one. Right: none has to grow
again, before or after that, since each got its slack at once and kept it."""

from _core import *
from _harness.waits import until

ANTENNAS = 6


def grown(cluster):
    return [e["channel"] for e in cluster.events() if e["event"] == "grow" and "->gate_" in e["channel"]]


with Cluster() as c:
    first = c.worker("2GiB")
    c.kahn(
        "observe",
        "--antennas",
        ANTENNAS,
        "--seconds",
        45,
        "--seed",
        7,
        "--pace",
        1,
        "--name",
        "j",
        "--submit",
    )
    until(
        lambda: c.status()["sinks"].get("verdicts", {}).get("saved_bytes", 0) >= 250,
        200,
        "no verdicts were saved",
    )
    first.kill()
    c.worker("2GiB")
    assert c.wait(timeout=300)["state"] == "finished"
    channels = grown(c)
verdict(len(channels) == len(set(channels)) == ANTENNAS, f"{ANTENNAS} dump queues grew {len(channels)} times")
