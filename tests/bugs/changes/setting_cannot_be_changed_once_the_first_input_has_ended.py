"""A Python stage reads a header from its first input, and then only its second. `gain` and `offset` are set while the first is open.
The job is in lockstep, so once it has ended, `set` says "use `--mend`".

Right: a mend gives `gain` another value, and does not put `offset` back unasked."""

import numpy as np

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
    offset = kahn.Setting(0)

    def __init__(self, gain, offset):
        self.gain, self.offset = gain, offset

    def start(self, state):
        state.has_header = False

    def reads(self, state):
        return [self.numbers if state.has_header else self.header]

    def fire(self, state, header, numbers):
        if numbers is not None:
            self.scaled.write(numbers * self.gain + self.offset)
        state.has_header = header is None
"""
ONE = np.ones(1, "<u8").tobytes()


def submit(*flags, **parameters):
    processes = {name: {"kind": "live"} for name in ("header", "numbers")} | {"out": {"kind": "sink"}}
    processes["scale"] = {"kind": "python", "file": "scale.py", "parameters": parameters}
    channels = ["header>scale.0", "numbers>scale.1", "scale>out"]
    return site.call(
        "submit",
        site.network_file(network("job", processes, channels, lockstep=True)),
        *flags,
        check=not flags,
    )


with Site() as site:
    (site.dir / "scale.py").write_text(STAGE)
    site.launch_worker("--allow-programs", memory="1GiB")
    submit(gain=1, offset=0)
    site.call("feed", "job", "header", "--keep-open", input=ONE)
    until(lambda: site.status("job")["state"] == "running", 60, "the job runs")
    site.call("set", "job", "scale", "gain=2", "offset=100")
    site.call("feed", "job", "header", input=ONE * 4)
    site.call("feed", "job", "numbers", "--keep-open", input=ONE)
    until(lambda: site.saved("job"), 60, "the first number is saved")
    assert "--mend" in site.call("set", "job", "scale", "gain=3", check=False).said
    partial = submit("--mend", gain=3, offset=0)
    assert partial.returncode == 2, partial.said
    mended = submit("--mend", gain=3, offset=100)
    site.call("feed", "job", "numbers", input=ONE * 2)
    site.call("wait", "job")
    saved = np.frombuffer(site.call("cat", "job", "out").stdout, "<u8").tolist()
    verdict(
        saved != [102, 103] and f"the job saved {saved}: {mended.said}",
        f"it was mended, after: {partial.said}",
    )
