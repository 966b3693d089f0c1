"""An earlier release begins a job whose Python stage overrides its base class's output with one of `float64`. A token waits. After the
upgrade, a mend makes both ends use records of two `float32`.

docs/changes.md refuses a mend if the output that made waiting tokens "gets another type". Right: it is refused, or the token keeps
its value. With --control the base class has no such output."""

import os
import sys

import numpy as np

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAGES = """
import kahn
import numpy as np


class Base(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    {inherited}


class Find(Base):
    found = kahn.Out({dtype}, 1)
    progress = kahn.Out(np.uint64, 1)

    def fire(self, state, number):
        self.found.write(np.ones(1, self.found.dtype))
        self.progress.write(number)


class Report(kahn.Stage):
    found = kahn.In({dtype}, 1)
    go = kahn.In(np.uint64, 1)
    value = kahn.Out(np.float64, 1)

    def fire(self, state, found, go):
        self.value.write(float(found["flux"][0] if found.dtype.names else found[0]))
"""
INHERITED = "" if "--control" in sys.argv else "found = kahn.Out(np.float32, 1)"


def submit(dtype, *flags, **more):
    (site.dir / "stages.py").write_text(STAGES.format(dtype=dtype, inherited=INHERITED))
    processes = {name: {"kind": "live"} for name in ("numbers", "go")}
    processes |= {name: {"kind": "sink"} for name in ("progress", "out")}
    for name in "find", "report":
        processes[name] = {"kind": "python", "file": "stages.py", "class": name.title()}
    channels = ["numbers>find", "find.progress>progress", "find.found>report.found", "go>report.go"]
    path = site.network_file(network("job", processes, [*channels, "report>out"]))
    return site.call("submit", path, *flags, check=not flags, **more)


with Site() as site:
    site.env["KAHN_PYTHON"], old = sys.executable, {"PYTHONPATH": os.environ["OLD_PYTHON"]}
    new, site.binary = site.binary, os.environ["OLD"]
    worker = site.launch_worker("--allow-programs", memory="2GiB", env=old)
    submit("np.float64", env=old)
    site.call("feed", "job", "numbers", "--keep-open", input=bytes(8))
    until(lambda: site.saved("job", "progress"), 90, "the token is written")
    worker.kill()
    worker.wait()
    site.binary = new
    site.call("init")
    site.launch_worker("--allow-programs", memory="2GiB")
    site.await_workers(1)
    mend = submit('[("flux", "f4"), ("error", "f4")]', "--mend")
    assert mend.returncode == 0 or "its old type" in mend.said, mend.said
    site.call("feed", "job", "go", "--keep-open", input=bytes(8))
    until(lambda: site.saved("job"), 90, "the token is read")
    value = np.frombuffer(site.call("cat", "job", "out").stdout, "<f8")[0]
    outcome = f"the mend exited {mend.returncode}, and 1 became {value}"
    verdict(value != 1 and outcome, outcome)
