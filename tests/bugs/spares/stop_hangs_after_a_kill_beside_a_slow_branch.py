"""After one worker of two is killed or drained, `stop` and `set` wait for about an hour, and the job is called healthy.

numbers -> scale -> split (fork) -> out, and the fork's other branch is zipped with a clock of 50 tokens a second on another
worker. No capacity is stated. The queue to that worker holds over 1 MiB, so `out` has saved that far ahead. After the
failure the same queue has 32 KiB, and `out` can replay what it has saved only as fast as the clock makes room there.

Right: `stop` returns within 20 s, and each sink has what the network gives with its sources ended at the logged positions.
With --drain the worker is drained instead. With --control no worker leaves.
"""

import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict

with Cluster() as site:
    site.start(2)
    processes = {
        "numbers": {"kind": "count", "group": "a"},
        "scale": {"kind": "map", "group": "a"},
        "split": {"kind": "fork", "group": "a"},
        "out": {"kind": "sink", "group": "a"},
        "clock": {"kind": "count", "rate": 50, "group": "b"},
        "pair": {"kind": "zip", "group": "b"},
        "paired": {"kind": "sink", "group": "b"},
    }
    channels = [
        "numbers>scale",
        "scale>split",
        "split.0>out",
        "split.1>pair.0",
        "clock>pair.1",
        "pair>paired",
    ]
    path = site.network_file(network("job", processes, channels))
    site.call("submit", path, "--workers", 2)
    victim = site.host("job", "pair")
    time.sleep(8 if "--drain" in sys.argv else 3)
    if "--drain" in sys.argv:
        site.call("drain", victim)
    elif "--control" not in sys.argv:
        site.workers[victim].kill()
    time.sleep(2)
    if site.attempt(site.binary, "stop", "job", timeout=20, check=False).returncode != 0:
        site.show("job")
        print(site.call("why", "job", "out", check=False).stdout.decode())
        status = site.status("job")
        verdict(
            f"`stop` has not ended the job in 20 s; it is {status['state']} and {status['verdict']['health']}",
            "",
        )
    ends = [f"--stop={name}={at['tokens']}" for name, at in site.status("job")["stop"]["positions"].items()]
    site.call("reference", path, "right", *ends)
    wrong = [
        it
        for it in ("out", "paired")
        if site.call("cat", "job", it).stdout != (site.dir / f"right/{it}.bin").read_bytes()
    ]
    verdict(wrong and f"{wrong} differ from the reference", "the job stopped with the right output")
