"""A Python stage has a global of a subclass of `ndarray`, written as NumPy's manual shows, with an attribute. On a worker the
attribute has its default, with no fault and exit 0; a state would be refused for that. Right: the numbers of plain Python, or a
refusal. The control is a plain object."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
class Bandpass(np.ndarray):
    def __array_finalize__(self, other):
        self.scale = getattr(other, "scale", 1.0)

class Plain:
    scale = 1.0

BANDPASS = {made}
BANDPASS.scale = 2.5

def answer(n):
    return [n * BANDPASS.scale]
"""

control(compare("plain", TOP.format(made="Plain()")) == (0, True))
wrong = silently_wrong({"array": TOP.format(made="np.ones(4).view(Bandpass)")})
conclude(wrong and "exit 0, but the attribute had its default", "no default was used")
