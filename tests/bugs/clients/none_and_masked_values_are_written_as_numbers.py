"""`write` must refuse a value that the port's type cannot hold exactly. It takes `None`, as from a function that forgot
its `return`, and saves NaN. It takes a masked array, and saves what lies under the mask: the mean of a wholly flagged
channel becomes 0. Right: the job fails, or saves NaN for what is masked. The control writes text, which is refused."""

import numpy as np
from _clients import Site, conclude
from _stages import chain, control

STAGE = """
import kahn
import numpy as np

class Stage(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=2)

    def fire(self, state, values):
        self.out.write({value})
"""


def trial(name, value):
    with Site() as site:
        code = site.kahn(
            "run", chain(site, name, STAGE.format(value=value), tokens=1), "--workers", 1
        ).returncode
        saved = np.frombuffer(site.kahn("cat", name, "out").stdout).tolist()
        print(f"write({value}): exit {code}, saved {saved}")
        return code, saved


control(trial("text", '[1.0, "2"]')[0] == 1 and trial("plain", "[1.0, 2]") == (0, [1, 2]))
wrong = ["None"] * (trial("none", "[1.0, None]")[0] == 0)
code, saved = trial("masked", "np.ma.masked_greater([[1.0, 99.0], [3.0, 99.0]], 10).mean(axis=0)")
wrong += ["a masked value"] * (code == 0 and not np.isnan(saved[1]))
conclude(wrong and f"exit 0, and a number was saved for {' and for '.join(wrong)}", "neither became a number")
