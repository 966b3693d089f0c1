"""A script sets NumPy's print options for its own display, and its stage prints nothing. The job must run, and the script
must be able to go on with it after the user has asked for fewer digits."""

from _clients import Site, conclude
from _stages import control

SCRIPT = """
import sys

import kahn
import numpy as np
import display


class Double(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def fire(self, state, values):
        self.out.write(2 * values)


def run():
    network = kahn.Network("job")
    network.chain(network.add("n", "count", tokens=4), network.add("double", Double()), network.add("out", "sink"))
    print(kahn.Cluster("store").run(network, workers=1).read("out", np.uint64) / 7)


{steps}
"""


def works(steps):
    with Site() as site:
        site.write("tools/display.py", "def short(number):\n    return f'{number:.2f}'\n")
        site.write("tools/script.py", SCRIPT.format(steps=steps))
        done = site.python("tools/script.py")
        print(f"{steps}: exit {done.returncode}", done.stderr[-400:] * bool(done.returncode))
        return done.returncode == 0


control(works("run(); run()"))
cases = {
    "a formatter from the user's own module": "np.set_printoptions(formatter={'float': display.short}); run()",
    "fewer digits before the second run": "run(); np.set_printoptions(precision=3); run()",
}
conclude("; ".join(name for name, steps in cases.items() if not works(steps)), "each ran")
