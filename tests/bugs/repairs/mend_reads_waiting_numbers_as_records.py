"""A `map` has written a number that waits for its reader. A mend puts a Python stage in the `map`'s place, which writes records of two
`float32`, and has the reader take those.

docs/changes.md refuses a mend if the output that made waiting tokens "gets another type". Right: it is refused, or the token keeps
its value. With --control the new type is `float64`."""

import sys

import numpy as np

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAGES = """
import kahn
import numpy as np

TYPE = np.dtype({})


class Make(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    made = kahn.Out(TYPE, 1)

    def fire(self, state, number):
        self.made.write(number.astype(TYPE))


class Report(kahn.Stage):
    go = kahn.In(np.uint64, 1)
    made = kahn.In(TYPE, 1)
    value = kahn.Out(np.float64, 1)

    def fire(self, state, go, made):
        self.value.write(float(made["flux"][0] if TYPE.names else made[0]))
"""
NEW = "np.float64" if "--control" in sys.argv else '[("flux", "f4"), ("error", "f4")]'


def submit(dtype, maker, *flags):
    (site.dir / "stages.py").write_text(STAGES.format(dtype))
    processes = {
        "number": {"kind": "count", "tokens": 1000},
        "make": maker,
        "go": {"kind": "live"},
        "report": {"kind": "python", "file": "stages.py", "class": "Report"},
        "out": {"kind": "sink"},
    }
    channels = ["number>make", ("make>report.made", {"capacity": 64}), "go>report.go", "report>out"]
    return site.call(
        "submit", site.network_file(network("job", processes, channels)), *flags, check=not flags
    )


with Site() as site:
    site.launch_worker("--allow-programs", memory="2GiB")
    submit("np.uint64", {"kind": "map", "mul": 1, "add": 0})
    site.call("feed", "job", "go", "--keep-open", input=bytes(8))
    until(lambda: site.saved("job"), 90, "the first token is read")
    mend = submit(NEW, {"kind": "python", "file": "stages.py", "class": "Make"}, "--mend", "--afresh", "make")
    assert mend.returncode == 0 or "its old type" in mend.said, mend.said
    site.call("feed", "job", "go", input=bytes(8 * 4))
    site.call("wait", "job")
    values = np.frombuffer(site.call("cat", "job", "out").stdout, "<f8").tolist()
    outcome = f"the mend exited {mend.returncode}, and 0 to 3 became {values}"
    verdict(values != [0, 1, 2, 3] and outcome, outcome)
