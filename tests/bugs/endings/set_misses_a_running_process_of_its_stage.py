"""Each of two processes of a Python stage reads a header and a number, and goes on without headers once those have ended. One's have.
Then the stage's gain is `set`.

Right: both get the gain, or it is
refused and neither does. With --control both headers stay open."""

import numpy as np
from _endings import CONTROL

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAGE = """
import kahn
import numpy as np


class Scale(kahn.Stage):
    header = kahn.In(np.uint64, 1, may_end=True)
    numbers = kahn.In(np.uint64, 1)
    scaled = kahn.Out(np.uint64, 1)
    gain = kahn.Setting(1)

    def fire(self, state, header, numbers):
        self.scaled.write(numbers * self.gain)
"""
LANES, ONE = (0, 1), np.ones(1, "<u8").tobytes()

with Site() as site:
    (site.dir / "scale.py").write_text(STAGE)
    site.launch_worker("--allow-programs", memory="2GiB")
    processes, channels = {}, []
    for lane in LANES:
        processes |= {
            f"header_{lane}": {"kind": "count", "tokens": 100 if lane or CONTROL else 1},
            f"numbers_{lane}": {"kind": "live"},
            f"scale_{lane}": {"kind": "python", "file": "scale.py"},
            f"out_{lane}": {"kind": "sink"},
        }
        channels += [
            f"header_{lane}>scale_{lane}.0",
            f"numbers_{lane}>scale_{lane}.1",
            f"scale_{lane}>out_{lane}",
        ]
    site.call("submit", site.network_file(network("job", processes, channels)))
    for lane in LANES:
        site.call("feed", "job", f"numbers_{lane}", "--keep-open", input=ONE * 2)
        until(lambda lane=lane: site.saved("job", f"out_{lane}") == 16, 90, "the first numbers are saved")
    done = site.call("set", "job", "scale_*", "gain=2", check=False)
    for lane in LANES:
        site.call("feed", "job", f"numbers_{lane}", input=ONE * 20)
    site.call("wait", "job")
    used = [int(np.frombuffer(site.call("cat", "job", f"out_{lane}").stdout, "<u8")[-1]) for lane in LANES]
    outcome = f"`set` exited {done.returncode}, and the gains are {used}"
    verdict((done.returncode, used) not in [(0, [2, 2]), (2, [1, 1])] and outcome, outcome)
