"""A class of a Python stage's file sets an attribute to the value that its base has too, and is mixed with a class that sets another.
On a worker the first class lacks the attribute, so the second wins, with no fault and exit 0. Right: the numbers of plain Python,
or a refusal. In the control the base has a third value."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
class Receiver: sideband = {usual}
class Upper(Receiver): sideband = 1
class LowBand(Receiver): sideband = -1
class Rewired(Upper, LowBand): pass

def answer(n):
    return [n * Rewired.sideband]
"""

control(compare("third_value", TOP.format(usual=0)) == (0, True))
wrong = silently_wrong({"same_value": TOP.format(usual=1)})
conclude(wrong and "exit 0, but the attribute came from the wrong class", "it came from no wrong class")
