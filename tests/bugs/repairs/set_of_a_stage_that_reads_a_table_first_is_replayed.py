"""A Python stage reads a table from one input, and then scales a paced stream. Its gain is `set` twice, and its worker is
killed after each. The first `set` is an earlier release's, which cannot read the answer.
Then a mend takes the table away, whose tokens the positions have counted.

Right: the output is the reference executor's, with both changes. The mend is refused, since it would undo one."""

import os

import numpy as np

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAGE = """
import kahn
import numpy as np


class Scale(kahn.Stage):
    scaled = kahn.Out(np.uint64, 1)
    gain = kahn.Setting(1)

    def __init__(self, names):
        for name in names:
            setattr(self, name, kahn.In(np.uint64, 1))

    def start(self, state):
        state.rows = 0

    def reads(self, state):
        return [self.table if state.rows < 5000 and hasattr(self, "table") else self.ones]

    def fire(self, state, *tokens):
        if state.rows < 5000:
            state.rows += 1
        else:
            self.scaled.write(self.gain)
"""


def network_file(*names, **source):
    processes = {"table": {"kind": "count", "tokens": 5000}, "ones": {"kind": "count", "rate": 100, **source}}
    processes = {name: processes[name] for name in names} | {"out": {"kind": "sink"}}
    processes["scale"] = {"kind": "python", "file": "scale.py", "parameters": {"names": names}}
    channels = [f"{name}>scale.{name}" for name in names] + ["scale>out"]
    return site.network_file(network("job", processes, channels))


def gains():
    return np.frombuffer(site.call("cat", "job", "out").stdout, "<u8")


with Site() as site:
    (site.dir / "scale.py").write_text(STAGE)
    site.call("submit", network_file("ones", "table"))
    for gain in 1, 2, 3:
        worker = site.launch_worker("--allow-programs", memory="1GiB")
        before = site.saved("job")
        until(lambda before=before: site.saved("job") > before, 90, "the job goes on")
        if gain < 3:
            client = os.environ["RELEASE_FBD7538B"] if gain == 1 else site.binary
            site.execute(client, "set", "job", "scale", f"gain={gain + 1}", check=gain > 1)
            until(lambda gain=gain: gains()[-1] == gain + 1, 90, "the change is made")
            worker.kill()
    mend = site.call("submit", network_file("ones"), "--mend", "--afresh", "scale", check=False)
    site.call("cancel", "job")
    saved = gains()
    (site.dir / "status.json").write_bytes(site.call("status", "job", "--json").stdout)
    site.call(
        "reference", network_file("ones", "table", tokens=len(saved)), "right", "--changes", "status.json"
    )
    right = np.fromfile(site.dir / "right/out.bin", "<u8")
    verdict(
        not np.array_equal(saved, right)
        and f"the gains change at {np.flatnonzero(np.diff(saved))}, not at {np.flatnonzero(np.diff(right))}"
        or "count tokens of its old inputs" not in mend.said
        and f"the mend exits {mend.returncode}: {mend.said}",
        "both changes are where the reference has them, and the mend is refused",
    )
