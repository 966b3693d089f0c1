"""A Python stage has a global that is a subclass of `dict` with its own way of iterating or of `in`, such as SciPy's
`dok_array`. Unpacking goes through every dict with `for` and `in` to see that it finds its keys, so the stage is refused
with a `TypeError` or a false complaint about a key. Earlier releases ran it. Right: the numbers of plain Python. The control
has the same matrix as a `csr_array`."""

from _clients import conclude
from _plain import compare
from _stages import control

SPARSE = """
import scipy.sparse

COUPLING = scipy.sparse.dok_array((4, 4))
COUPLING[0, 1] = COUPLING[2, 3] = 0.5
COUPLING = COUPLING.{form}()

def answer(n):
    return COUPLING @ np.arange(n, n + 4.0)
"""
VALUES = """
class Gains(dict):
    def __iter__(self):
        return iter(self.values())

GAINS = Gains(east=1.5, west=2.5)

def answer(n):
    return [n * gain for gain in GAINS]
"""

control(compare("csr", SPARSE.format(form="tocsr")) == (0, True))
cases = {"dok": SPARSE.format(form="todok"), "values": VALUES}
wrong = [name for name, top in cases.items() if compare(name, top) != (0, True)]
conclude(wrong and f"these did not run: {wrong}", "all ran")
