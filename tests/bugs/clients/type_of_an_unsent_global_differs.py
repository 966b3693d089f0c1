"""A stage asks only for the type of a global whose name it computes.
Right: a worker's answer is the script's, or the stage fails. In the control the name is written out."""

import sys

import kahn
import numpy as np

from _harness.verdicts import verdict

limit_7 = 3.5


class Asks(kahn.Stage):
    out = kahn.Out(np.uint64, shape=1)
    name = b"limit_7"
    text = "limit_7" if "--control" in sys.argv else ""

    def fire(self, state):
        self.out.write(type(globals()[self.name.decode()]) is float)


try:
    is_float = kahn.Trial(Asks(), most_firings=1).run()["out"][0][0]
except kahn.KahnError as error:
    verdict(None, f"the stage fails: {error}")
verdict(not is_float and "a float of the script's is no float to the stage", "the answers agree")
