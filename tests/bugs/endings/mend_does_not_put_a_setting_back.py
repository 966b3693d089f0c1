"""A Python stage reads a header from its first input, and then only its second. Its file has the gain 1, and `set` makes that 2.
The job is in lockstep, so once the header has ended, `set gain=1` says "use `--mend`".

docs/changes.md: if `set` "comes too late, since in lockstep the first input has ended, a mend is then taken". Right: the mend puts the gain back,
or is refused. With --control the gain is to be 3."""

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

    def __init__(self, gain):
        self.gain = gain

    def start(self, state):
        state.has_header = False

    def reads(self, state):
        return [self.numbers if state.has_header else self.header]

    def fire(self, state, header, numbers):
        if numbers is not None:
            self.scaled.write(numbers * self.gain)
        state.has_header = header is None
"""
ONE, GAIN = np.ones(1, "<u8").tobytes(), 3 if CONTROL else 1


def submit(gain, *flags):
    processes = {name: {"kind": "live"} for name in ("header", "numbers")} | {"out": {"kind": "sink"}}
    processes["scale"] = {"kind": "python", "file": "scale.py", "parameters": {"gain": gain}}
    channels = ["header>scale.0", "numbers>scale.1", "scale>out"]
    path = site.network_file(network("job", processes, channels, lockstep=True))
    return site.call("submit", path, *flags, check=not flags)


with Site() as site:
    (site.dir / "scale.py").write_text(STAGE)
    site.launch_worker("--allow-programs", memory="1GiB")
    submit(1)
    site.call("feed", "job", "header", "--keep-open", input=ONE)
    until(lambda: site.status("job")["state"] == "running", 90, "the job runs")
    site.call("set", "job", "scale", "gain=2")
    site.call("feed", "job", "header", input=ONE * 4)
    site.call("feed", "job", "numbers", "--keep-open", input=ONE)
    until(lambda: site.saved("job"), 60, "the first number is saved")
    assert "--mend" in site.call("set", "job", "scale", f"gain={GAIN}", check=False).said
    mend = submit(GAIN, "--mend")
    site.call("feed", "job", "numbers", input=ONE * 2)
    site.call("wait", "job")
    used = np.frombuffer(site.call("cat", "job", "out").stdout, "<u8")[-1]
    verdict(
        mend.returncode == 0 and used != GAIN and f"the mend to the gain {GAIN} exited 0, and it is {used}",
        f"the mend exited {mend.returncode}, and the gain is {used}",
    )
