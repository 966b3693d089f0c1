"""A Python stage goes through a class's attributes in the order of their definition, which Python guarantees. On a worker
they are in the order of the alphabet, so columns are swapped and steps run out of turn, with no fault and exit 0.
Right: the numbers of plain Python, or a refusal. The control's names are in both orders."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
class Steps:
    def {first}(value): return value - 1
    def {second}(value): return value * 2

def answer(n):
    for name, step in vars(Steps).items():
        if not name.startswith("_"):
            n = step(n)
    return [n]
"""

control(compare("sorted", TOP.format(first="debias", second="scale")) == (0, True))
wrong = silently_wrong({"unsorted": TOP.format(first="subtract", second="scale")})
conclude(wrong and "exit 0, but the steps ran in the order of the alphabet", "no step ran out of turn")
