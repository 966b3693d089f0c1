"""A `set` that arrives while a spare takes over can end the job as `deadlocked`, with no cycle and short output.

numbers -> pick (filter) -> first (slice, take about 400) -> pair (zip, with a slower clock) -> out. The network has no loop.
`numbers` is on one worker, and the rest on another. Just after `first` has had its tokens, that other worker falls silent,
and the operator makes `pick` stricter. A spare takes over.

`pick` is a stage of two, and its other process has a longer stream of its own on the same worker, so the change lands there.

Right: the job finishes, and each sink has what the network gives with the change at its logged position.
With --control, the same worker falls silent at the same time, and `set` comes after the spare has taken over.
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


def attempt(take):
    with Cluster() as site:
        site.start(3)
        processes = {
            "numbers": {"kind": "count", "rate": 100, "group": "a"},
            "pick_0": {"kind": "filter", "modulus": 10, "group": "b"},
            "first": {"kind": "slice", "take": take, "group": "b"},
            "clock": {"kind": "count", "rate": 40, "group": "b"},
            "pair": {"kind": "zip", "group": "b"},
            "out": {"kind": "sink", "group": "b"},
        }
        channels = ["numbers>pick_0", "pick_0>first", "first>pair.0", "clock>pair.1", "pair>out"]
        processes |= {
            "more": {"kind": "count", "rate": 100, "tokens": 1200, "step": 7, "group": "b"},
            "pick_1": processes["pick_0"],
            "extra": {"kind": "sink", "group": "b"},
        }
        channels += ["more>pick_1", "pick_1>extra"]
        path = site.network_file(network("job", processes, channels))
        site.call("submit", path, "--workers", 2)
        victim = site.workers[site.host("job", "pick_0")]
        sleep_until(site.status("job")["origin"] + take / 100 + 0.1)
        victim.send_signal(signal.SIGSTOP)
        if CONTROL:
            until(lambda: any(it["event"] == "recovery" for it in site.events("job")), 20, "a recovery")
            time.sleep(1)
        change = site.call("set", "job", "pick_*", "high=5", check=False)
        print(change.stdout.decode().strip(), change.said)
        # It may come too late, and then says so. The reference has whatever the log has.
        assert change.returncode == 0 or change.returncode == 2 and "`pick_*` has ended" in change.said
        status = site.await_end("job", 30)
        site.show("job")
        (site.dir / "status.json").write_bytes(site.call("status", "job", "--json").stdout)
        processes["numbers"]["tokens"] = processes["clock"]["tokens"] = 5000
        path = site.network_file(network("job", processes, channels))
        site.execute(site.binary, "reference", path, "right", "--changes", "status.json")
        exits.append(change.returncode)
        for sink in "out", "extra":
            right, saved = (site.dir / f"right/{sink}.bin").read_bytes(), site.call("cat", "job", sink).stdout
            if status["state"] != "finished" or saved != right:
                return f"the job is {status['state']} ({status.get('cause')}), with {len(saved) // 8} of {len(right) // 8} tokens in `{sink}`"


# A floor may happen to rise between the branch's end and the silence.
verdict(
    next(filter(None, map(attempt, [422, 410, 440][: 1 if CONTROL else 3])), None)
    or 0 not in exits
    and "no change has landed",
    "the job finished with the right output",
)
