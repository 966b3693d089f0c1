"""A mend that arrives while a job restarts from its floors gives one branch of a fork tokens that the other never gets.

numbers (422 tokens) -> work (a Python stage) -> pick (a filter that passes the first 300) -> split (fork). One branch is the sink
`tap`, and the other a gather on the second worker. There is no spare. The first worker falls silent just after its stream has
ended, and the operator mends `pick` to pass everything. `work` takes 0.1 s a token after the fault, which only widens the window.

Right: the gather's sink has just those numbers that `tap` has, whether the mend is made or refused.
With --control the same worker falls silent at the same time, and the mend comes after the replay.
"""

import signal
import struct
import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

CONTROL = "--control" in sys.argv
STAGE = """
import os, time
import kahn
import numpy as np

class Work(kahn.Stage):
    values = kahn.In(np.uint64)
    same = kahn.Out(np.uint64, shape=1)

    def fire(self, state, values):
        if os.environ.get("SLOW_WORKER") and os.path.exists(os.environ["SLOW_WORKER"]):
            time.sleep(0.1)
        self.same.write(values)
"""


def attempt(tokens):
    with Cluster() as site:
        site.start(2, "--allow-programs", memory="1GiB", env={"SLOW_WORKER": str(site.dir / "slow")})
        (site.dir / "work.py").write_text(STAGE)
        processes = {
            "numbers": {"kind": "count", "rate": 100, "tokens": tokens, "group": "a"},
            "work": {"kind": "python", "file": "work.py", "group": "a"},
            "pick": {"kind": "filter", "modulus": 1000, "high": 300, "group": "a"},
            "split": {"kind": "fork", "group": "a"},
            "tap": {"kind": "sink", "group": "a"},
            "others": {"kind": "count", "rate": 100, "tokens": 1600, "start": 10_000, "group": "b"},
            "both": {"kind": "gather", "group": "b"},
            "out": {"kind": "sink", "group": "b"},
            # An unrelated backlog puts checkpoints over a second apart, as they are in any wide job.
            "early": {"kind": "count", "rate": 100, "tokens": 1600, "group": "b"},
            "late": {"kind": "count", "rate": 10, "tokens": 160, "group": "b"},
            "pair": {"kind": "zip", "group": "b"},
            "side": {"kind": "sink", "group": "b"},
        }
        channels = [
            "numbers>work",
            "work>pick",
            "pick>split",
            "split.0>tap",
            "split.1>both.0",
            "others>both.1",
            "both>out",
        ]
        channels += ["early>pair.0", "late>pair.1", "pair>side"]
        site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 2)
        processes["pick"]["high"] = 1000
        mended = site.network_file(network("job", processes, channels), "mended.json")
        victim = site.workers[site.host("job", "pick")]
        sleep_until(site.status("job")["origin"] + tokens / 100 + 0.08)
        victim.send_signal(signal.SIGSTOP)
        (site.dir / "slow").touch()
        if CONTROL:
            until(lambda: any(it["event"] == "recovery" for it in site.events("job")), 20, "a recovery")
            time.sleep(6)
        mend = site.attempt(site.binary, "submit", mended, "--mend", "--workers", 1, check=False, timeout=80)
        print("the mend exited", mend.returncode, mend.said)
        status = site.await_end("job", 40)
        site.show("job")

        def numbers(sink):
            return [
                it for (it,) in struct.iter_unpack("<Q", site.call("cat", "job", sink).stdout) if it < 10_000
            ]

        if status["state"] != "finished" or numbers("tap") != numbers("out"):
            return f"the job is {status['state']}; one branch of the fork got {len(numbers('tap'))} tokens, and the other {len(numbers('out'))}"


# A floor or a checkpoint may happen to fall between the stream's end and the silence.
verdict(
    next(filter(None, map(attempt, [422, 470, 425, 520, 565][: 1 if CONTROL else 5])), None),
    "both branches got the same tokens",
)
