"""A mend that arrives while a spare takes over can freeze the whole job for a minute, and is then refused.

numbers -> work (a Python stage) -> first (slice, take 30) -> pair (zip, with a slower clock) -> out.
`numbers` and an unrelated pipeline, ticks -> scale -> steady, are on one worker, and the rest on another. That other worker is killed
just after `first` has had its tokens, and the operator mends `scale` while the spare replays. The stage takes 0.15 s a
token on the spare, which only widens the window.

Right: the mend is made, and `steady` never stands still for over 10 s.
With --control the mend comes once the spare has caught up.
"""

import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict
from _harness.waits import sleep_until

CONTROL = "--control" in sys.argv
STAGE = """
import os, time
import kahn
import numpy as np

class Work(kahn.Stage):
    values = kahn.In(np.uint64)
    same = kahn.Out(np.uint64, shape=1)

    def fire(self, state, values):
        time.sleep(float(os.environ.get("WORK_SECONDS", 0)))
        self.same.write(values)
"""


def attempt(moment):
    with Cluster() as site:
        site.start(2, "--allow-programs", memory="1GiB")
        (site.dir / "work.py").write_text(STAGE)
        processes = {
            "ticks": {"kind": "count", "rate": 100, "group": "a"},
            "scale": {"kind": "map", "group": "a"},
            "steady": {"kind": "sink", "group": "a"},
            "numbers": {"kind": "live", "group": "a"},
            "work": {"kind": "python", "file": "work.py", "group": "b"},
            "first": {"kind": "slice", "take": 30, "group": "b"},
            "clock": {"kind": "count", "rate": 0.5, "group": "b"},
            "pair": {"kind": "zip", "group": "b"},
            "out": {"kind": "sink", "group": "b"},
        }
        channels = [
            "ticks>scale",
            "scale>steady",
            "numbers>work",
            "work>first",
            "first>pair.0",
            "clock>pair.1",
            "pair>out",
        ]
        site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 2)
        processes["scale"]["mul"] = 3
        mended = site.network_file(network("job", processes, channels), "mended.json")
        victim = site.workers[site.host("job", "work")]
        site.start(1, "--allow-programs", memory="1GiB", env={"WORK_SECONDS": "0.15"})
        site.call("feed", "job", "numbers", "--keep-open", input=bytes(8 * 20))
        sleep_until(max(time.time() + 1, site.status("job")["origin"] + moment))
        site.call("feed", "job", "numbers", "--keep-open", input=bytes(8 * 30))
        time.sleep(0.15)
        victim.kill()
        time.sleep(6 if CONTROL else 0.1)
        mend = site.launch(site.binary, "submit", mended, "--mend", "--workers", 2)
        last, moved, longest = 0, time.time(), 0
        while mend.poll() is None and time.time() - moved < 70:
            if (saved := site.saved("job", "steady")) > last:
                last, moved = saved, time.time()
            longest = max(longest, time.time() - moved)
            time.sleep(0.2)
        site.show("job")
        print(mend.log.read_text())
        if mend.poll() != 0 or longest > 10:
            return f"the mend exited {mend.poll()}, and an unrelated sink stood still for {longest:.0f} s"


# A floor may happen to rise between the branch's end and the kill.
verdict(
    next(filter(None, map(attempt, [4.1, 4.2, 4.15, 4.3][: 1 if CONTROL else 4])), None),
    "the mend was made, and the job went on",
)
