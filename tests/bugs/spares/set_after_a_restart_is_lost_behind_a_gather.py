"""A `set` that arrives while a job restarts from its floors can be logged at a position where it has no effect on the output.
The job finishes, and its sink lacks tokens that the network gives.

numbers (422 tokens) -> pick (a filter that passes the first 300) -> both (gather, with another stream) -> out. `numbers` and `pick`
are on one worker, and the rest on the other. There is no spare. The first worker falls silent just after its stream has ended,
and the operator has `pick` pass everything.

`pick` is a stage of two, and its other process has a longer stream of its own on the same worker, so the change lands there.

Right: each sink has what the network gives with the change at its logged position.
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
exits = []


def attempt(tokens):
    with Cluster() as site:
        site.start(2)
        processes = {
            "numbers": {"kind": "count", "rate": 100, "tokens": tokens, "group": "a"},
            "pick_0": {"kind": "filter", "modulus": 1000, "high": 300, "group": "a"},
            "others": {"kind": "count", "rate": 100, "tokens": 1200, "start": 10_000, "group": "b"},
            "both": {"kind": "gather", "group": "b"},
            "out": {"kind": "sink", "group": "b"},
            # An unrelated backlog puts checkpoints over a second apart, as they are in any wide job.
            "early": {"kind": "count", "rate": 100, "tokens": 1200, "group": "b"},
            "late": {"kind": "count", "rate": 10, "tokens": 120, "group": "b"},
            "pair": {"kind": "zip", "group": "b"},
            "side": {"kind": "sink", "group": "b"},
        }
        channels = [
            "numbers>pick_0",
            "pick_0>both.0",
            "others>both.1",
            "both>out",
            "early>pair.0",
            "late>pair.1",
            "pair>side",
        ]
        processes |= {
            "more": {"kind": "count", "rate": 100, "tokens": 1200, "step": 7, "group": "a"},
            "pick_1": processes["pick_0"],
            "extra": {"kind": "sink", "group": "b"},
        }
        channels += ["more>pick_1", "pick_1>extra"]
        path = site.network_file(network("job", processes, channels))
        site.call("submit", path, "--workers", 2)
        victim = site.workers[site.host("job", "pick_0")]
        sleep_until(site.status("job")["origin"] + tokens / 100 + 0.08)
        victim.send_signal(signal.SIGSTOP)
        if CONTROL:
            until(lambda: any(it["event"] == "recovery" for it in site.events("job")), 20, "a recovery")
            time.sleep(1)
        change = site.call("set", "job", "pick_*", "high=1000", check=False)
        print(change.stdout.decode().strip(), change.said)
        # It may come too late, and then says so. The reference has whatever the log has.
        assert change.returncode == 0 or change.returncode == 2 and "`pick_*` has ended" in change.said
        status = site.await_end("job", 30)
        site.show("job")
        (site.dir / "status.json").write_bytes(site.call("status", "job", "--json").stdout)
        site.call("reference", path, "right", "--changes", "status.json")
        exits.append(change.returncode)
        for sink in "out", "extra":
            right, saved = (site.dir / f"right/{sink}.bin").read_bytes(), site.call("cat", "job", sink).stdout
            if status["state"] != "finished" or saved != right:
                return f"the job is {status['state']}, and `{sink}` has {len(saved) // 8} tokens where the reference has {len(right) // 8}"


# A floor or a checkpoint may happen to fall between the stream's end and the silence.
verdict(
    next(filter(None, map(attempt, [422, 470, 415, 520, 565][: 1 if CONTROL else 5])), None)
    or 0 not in exits
    and "no change has landed",
    "the job finished with the right output",
)
