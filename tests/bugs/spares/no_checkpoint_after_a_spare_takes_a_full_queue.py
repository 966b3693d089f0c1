"""After a spare takes over a process whose input queue had slack and was full, the job takes no checkpoint for 20 minutes or more.
Its live input is no longer freed, a mend is refused, and status gives no reason.

fast (live) -> scale -> shift -> pair (zip) -> out, where `pair` also reads `gate` (live). `fast` and `scale` are on one worker,
and the rest on another. No capacity is stated. Both sources are fed 8 MB/s for a few seconds, which gives the queue between the workers slack.
`gate` then falls to 50 tokens a second, so that queue fills. The second worker is killed (or with --drain, drained).

Right: within 20 s of the takeover more input is freed, and a mend of `scale` is made.
With --control no worker leaves.
"""

import contextlib
import subprocess
import sys
import threading
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict
from _harness.waits import comes_true

with Cluster() as site:
    site.start(3)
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
    print(site.call("why", "job", "scale").stdout.decode())
    if "--drain" in sys.argv:
        site.call("drain", victim)
    elif "--control" not in sys.argv:
        site.workers[victim].kill()
    time.sleep(3)

    def trimmed():
        return site.status("job")["live_sources"]["gate"]["trimmed"]

    before = trimmed()
    is_freed = comes_true(lambda: trimmed() > before, 20)
    status = site.status("job")
    print({key: status.get(key) for key in ("state", "verdict", "no_checkpoint", "live_sources")})
    processes["scale"]["mul"] = 3
    path = site.network_file(network("job", processes, channels))
    mend = site.attempt(site.binary, "submit", path, "--mend", "--workers", 2, check=False, timeout=75)
    site.show("job")
    wrong = ["no input was freed in 20 s"] * (not is_freed) + [
        f"the mend exited {mend.returncode}: {mend.said}"
    ] * (mend.returncode != 0)
    verdict("; ".join(wrong), "input was freed, and the mend was made")
