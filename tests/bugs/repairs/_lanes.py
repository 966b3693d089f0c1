"""Lanes of a Python stage that multiplies its second input by a gain, and reads a header beside each number."""

import sys

import numpy as np

from _harness.networks import network
from _harness.waits import until

CONTROL = "--control" in sys.argv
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


def lanes(site, *headers):
    """Starts a worker. Returns the processes and channels of lanes with so many headers."""
    (site.dir / "scale.py").write_text(STAGE)
    site.launch_worker("--allow-programs", memory="2GiB")
    processes, channels = {}, []
    for lane, tokens in enumerate(headers):
        processes |= {
            f"header_{lane}": {"kind": "count", "tokens": tokens},
            f"numbers_{lane}": {"kind": "live"},
            f"scale_{lane}": {"kind": "python", "file": "scale.py"},
            f"out_{lane}": {"kind": "sink"},
        }
        channels += [f"header_{lane}>scale_{lane}.0", f"numbers_{lane}>scale_{lane}.1"]
        channels += [f"scale_{lane}>out_{lane}"]
    return processes, channels


def submit(site, processes, channels, *flags, **more):
    return site.call("submit", site.network_file(network("job", processes, channels, **more)), *flags)


def last_gain(site, lane, total):
    """Has a lane multiply so many ones in all."""
    site.call("feed", "job", f"numbers_{lane}", "--keep-open", input=np.ones(total, "<u8").tobytes())
    until(lambda: site.saved("job", f"out_{lane}") == 8 * total, 90, "the numbers are saved")
    return int(np.frombuffer(site.call("cat", "job", f"out_{lane}").stdout, "<u8")[-1])
