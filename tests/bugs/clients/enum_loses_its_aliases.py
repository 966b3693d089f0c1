"""A Python stage has an `Enum` in which a member has a second name. On a worker that name is not among `__members__`, so a
lookup by name takes its fallback, with no fault and exit 0. Right: the numbers of plain Python, or a refusal. In the control
each name has a value of its own."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
import enum

class Feed(enum.Enum):
    UNKNOWN = 0
    X = 1
    Y = 2
    H = {h}
    V = {v}

def answer(n):
    return [Feed.__members__.get("XYHV"[n], Feed.UNKNOWN).value]
"""

control(compare("distinct", TOP.format(h=3, v=4)) == (0, True))
wrong = silently_wrong({"aliases": TOP.format(h=1, v=2)})
conclude(wrong and "exit 0, but the aliases were not found", "no alias was lost")
