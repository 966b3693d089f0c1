"""A script submits a stage that calls `np.fft`, tests the stage with `Trial`, and submits it again, as a notebook does to resume a job.
Right: that is the same network, as it is without the trial (the control)."""

import sys

from _operators import *

SCRIPT = """
import sys
import kahn
import numpy as np


class Power(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def fire(self, state, values):
        self.out.write(abs(np.fft.fft(values)[0]))


def submit():
    network = kahn.Network("job")
    network.chain(network.add("n", "count", tokens=9), network.add("power", Power()), network.add("out", "sink"))
    kahn.Cluster(sys.argv[1]).submit(network)


submit()
if sys.argv[1] == "tried":
    kahn.Trial(Power()).feed(values=[[1]]).check()
submit()
"""

with Site() as site:
    (site.dir / "script.py").write_text(SCRIPT)
    run = lambda store, **more: site.run(
        sys.executable, "script.py", store, env={"KAHN_BINARY": KAHN}, **more
    )
    run("control")
    tried = run("tried", check=False)
verdict(tried.returncode and tried.said.splitlines()[-2:], "it is the same network")
