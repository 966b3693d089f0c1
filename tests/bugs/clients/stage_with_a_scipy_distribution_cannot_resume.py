"""A Python stage has a frozen SciPy distribution as a global, and only asks for its `cdf`. Its job is cancelled, and the same unchanged
file is submitted again. That is refused as "a different network". Right: it resumes. The control makes the distribution as it fires."""

from _clients import Site, conclude, until
from _stages import chain, control

STAGE = """
import kahn
import numpy as np
from scipy import stats

NOISE = stats.norm(50, 10)

class Stage(kahn.Stage):
    memory = 400 << 20
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64)

    def fire(self, state, values):
        self.out.write({noise}.cdf(values))
"""


def resumes(noise):
    with Site() as site:
        file = chain(site, "job", STAGE.format(noise=noise), tokens=1000, rate=10)
        site.workers(1)
        site.must("submit", file)
        until(lambda: site.saved("job"))
        site.must("cancel", "job")
        done = site.kahn("submit", file)
        print(f"{noise}: submitting again exits {done.returncode}", done.stderr.decode())
        return done.returncode == 0


control(resumes("stats.norm(50, 10)"))
conclude(not resumes("NOISE") and "the unchanged job was not resumed", "it resumed")
