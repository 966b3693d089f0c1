"""With no fault, the second of two drains does not return, though a spare is free.

The network and its input are those of no_checkpoint_after_a_spare_takes_a_full_queue.py. The worker that reads the full queue is
drained, and 23 s later so is the spare that took over.

Right: the second drain exits 0 within 40 s, and the job goes on saving.
With --control the first drain is left out.
"""

import contextlib
import subprocess
import sys
import threading
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict

with Cluster() as site:
    site.start(4)
    processes = {
        "fast": {"kind": "live", "group": "a"},
        "scale": {"kind": "map", "group": "a"},
        "shift": {"kind": "add", "group": "b"},
        "gate": {"kind": "live", "group": "b"},
        "pair": {"kind": "zip", "group": "b"},
        "out": {"kind": "sink", "group": "b"},
    }
    channels = ["fast>scale", "scale>shift", "shift>pair.0", "gate>pair.1", "pair>out"]
    site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 2)
    victim = site.host("job", "pair")

    fast, gate = (
        site.launch(site.binary, "feed", "job", it, stdin=subprocess.PIPE) for it in ("fast", "gate")
    )

    def send(feeder, tokens):
        feeder.stdin.write(bytes(8 * tokens))
        feeder.stdin.flush()

    def trickle():
        with contextlib.suppress(BrokenPipeError):
            for _ in range(1500):
                send(gate, 5)
                time.sleep(0.1)

    send(gate, 500_000)
    for tenth in range(100):
        send(gate, 100_000)
        send(fast, 100_000)
        time.sleep(0.1)
        if tenth >= 30 and site.status("job").get("slack_bytes", 0) >= 1 << 20:
            break
    send(fast, 3_000_000)
    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(3)
    if "--control" not in sys.argv:
        site.call("drain", victim)
    time.sleep(23)
    second = site.attempt(site.binary, "drain", site.host("job", "pair"), timeout=40, check=False)
    time.sleep(2)
    saved = site.saved("job")
    time.sleep(3)
    site.show("job")
    if second.returncode != 0:
        verdict(f"the drain's outcome was {second.returncode}: {second.said}", "")
    verdict(
        site.saved("job") == saved and "the job saves nothing", "the worker was drained, and the job went on"
    )
