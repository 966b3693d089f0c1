"""A Python stage's corrections register themselves in a list, through `__init_subclass__`. On a worker each is in the list
twice, so each is applied twice, with no fault and exit 0. Right: the numbers of plain Python, or a refusal. The control
fills the list by hand."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
CORRECTIONS = []

class Correction:
    def __init_subclass__(cls):
        {register}

class Offset(Correction):
    def apply(self, value): return value - 1

class Gain(Correction):
    def apply(self, value): return value * 2

{by_hand}

def answer(n):
    for correction in CORRECTIONS:
        n = correction().apply(n)
    return [n]
"""

control(compare("by_hand", TOP.format(register="pass", by_hand="CORRECTIONS += [Offset, Gain]")) == (0, True))
wrong = silently_wrong({"registered": TOP.format(register="CORRECTIONS.append(cls)", by_hand="")})
conclude(wrong and "exit 0, but corrections were applied twice", "none was applied twice")
