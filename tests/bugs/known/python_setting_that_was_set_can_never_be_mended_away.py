"""`kahn set` changes a Python stage's setting, and later changes it back. The stage is then mended, with a tighter bound that leaves
the former value out. With --rename, the setting gets another name.

docs/changes.md: "For code, wiring or any other parameter ... use `--mend`". Right: the mend is made, at least with `--afresh`.
Control: there was no `set`.
"""

import sys

from _harness.networks import network
from connectors._connectors import Site, is_control, until, verdict

STAGE = """
import kahn
import numpy as np


class Scale(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    scaled = kahn.Out(np.uint64, 1)
    {name} = kahn.Setting(1, low=1, high={high})

    def fire(self, state, values):
        self.scaled.write(int(values[0]) * self.{name})
"""


def submit(*flags, **code):
    (site.dir / "scale.py").write_text(STAGE.format(**code))
    processes = {
        "in": {"kind": "live"},
        "scale": {"kind": "python", "file": "scale.py"},
        "out": {"kind": "sink"},
    }
    return site.call(
        "submit", site.network_file(network("job", processes, ["in>scale", "scale>out"])), *flags, check=False
    )


with Site() as site:
    site.worker()
    site.await_workers(1)
    assert submit(name="gain", high=100).returncode == 0
    for count, gain in (1, 50), (2, 1), (3, None):
        site.call("feed", "job", "in", "--keep-open", input=bytes(8 * count))
        until(lambda: site.saved("job") == 8 * count, 30, "a token is saved")
        if gain and not is_control():
            site.call("set", "job", "scale", f"gain={gain}")
    code = {"name": "factor", "high": 100} if "--rename" in sys.argv else {"name": "gain", "high": 10}
    mend = submit("--mend", **code)
    if mend.returncode:
        mend = submit("--mend", "--afresh", "scale", **code)
    verdict(
        mend.returncode and f"the mend exits {mend.returncode}, also with `--afresh`: {mend.said}",
        "the job is mended",
    )
