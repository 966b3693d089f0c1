"""A Python stage calls a function that Numba compiles. Its job is cancelled, and the same unchanged file is submitted again.
That is refused as "a different network", as is `kahn run` after Ctrl-C. Right: it resumes. The control has no decorator."""

from _clients import Site, conclude, until
from _stages import chain, control, saved

STAGE = """
import kahn
import numba
import numpy as np

{decorator}
def double(values):
    return values + values

class Stage(kahn.Stage):
    memory = 400 << 20
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def fire(self, state, values):
        self.out.write(double(values))
"""


def resumes(decorator):
    with Site() as site:
        file = chain(site, "job", STAGE.format(decorator=decorator), tokens=100, rate=25)
        site.workers(1)
        site.must("submit", file)
        until(lambda: site.saved("job"))
        site.must("cancel", "job")
        done = site.kahn("submit", file)
        print(f"{decorator or 'plain'}: submitting again exits {done.returncode}", done.stderr.decode())
        if done.returncode:
            return False
        site.must("wait", "job")
        return saved(site, "job") == list(range(0, 200, 2))


control(resumes(""))
conclude(not resumes("@numba.njit") and "the unchanged job was not resumed", "it resumed")
