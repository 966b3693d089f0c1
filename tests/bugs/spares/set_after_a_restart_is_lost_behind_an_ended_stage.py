"""A `set` that arrives while a job restarts from its floors can be logged at a position where it has no effect on the output.
The job finishes, and its sink lacks tokens that the network gives.

numbers (422 tokens) -> pick (a filter that passes the first 300) -> scale (map) -> pair (zip, with a slower clock) -> out.
`numbers` and `pick` are on one worker, and the rest on the other. There is no spare. The first worker falls silent just after its
stream has ended, and the operator has `pick` pass everything.

Right: `out` has what the network gives with the change at its logged position, or the change is too late.
With --control the same worker falls silent at the same time, and `set` comes after the restart.
"""

import signal
import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

CONTROL = "--control" in sys.argv


def attempt(tokens):
    with Cluster() as site:
        site.start(2)
        processes = {
            "numbers": {"kind": "count", "rate": 100, "tokens": tokens, "group": "a"},
            "pick": {"kind": "filter", "modulus": 1000, "high": 300, "group": "a"},
            "scale": {"kind": "map", "group": "b"},
            "out": {"kind": "sink", "group": "b"},
            "clock": {"kind": "count", "rate": 30, "tokens": 1000, "group": "b"},
            "pair": {"kind": "zip", "group": "b"},
        }
        channels = ["numbers>pick", "pick>scale", "scale>pair.0", "pair>out", "clock>pair.1"]
        path = site.network_file(network("job", processes, channels))
        site.call("submit", path, "--workers", 2)
        victim = site.workers[site.host("job", "pick")]
        sleep_until(site.status("job")["origin"] + tokens / 100 + 0.08)
        victim.send_signal(signal.SIGSTOP)
        if CONTROL:
            until(lambda: any(it["event"] == "recovery" for it in site.events("job")), 20, "a recovery")
            time.sleep(1)
        print(site.call("set", "job", "pick", "high=1000").stdout.decode().strip())
        status = site.await_end("job", 30)
        site.show("job")
        (site.dir / "status.json").write_bytes(site.call("status", "job", "--json").stdout)
        site.call("reference", path, "right", "--changes", "status.json")
        right, saved = (site.dir / "right/out.bin").read_bytes(), site.call("cat", "job", "out").stdout
        if status["state"] != "finished" or saved != right:
            return f"the job is {status['state']}, and `out` has {len(saved) // 8} tokens where the reference has {len(right) // 8}"


# A floor or a checkpoint may happen to fall between the stream's end and the silence.
verdict(
    next(filter(None, map(attempt, [422, 470, 415, 520, 565][: 1 if CONTROL else 5])), None),
    "the job finished with the right output",
)
