"""A Python stage has a set of baselines, and a list of their lengths that was made by going through it. Python goes through an
unchanged set in the same order each time, so the two line up. A worker gets the set in another order, so baselines get others'
lengths, with no fault and exit 0. Right: the numbers of plain Python, or a refusal. The control has a list in place of the set."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
BASELINES = {kind}((first, second) for second in range(16) for first in range(second))
LENGTHS = [10.0 * (second - first) for first, second in BASELINES]

def answer(n):
    return [sum(length for baseline, length in zip(BASELINES, LENGTHS) if n in baseline)]
"""

control(compare("list", TOP.format(kind="list")) == (0, True))
wrong = silently_wrong({"set": TOP.format(kind="set")})
conclude(wrong and "exit 0, but the set no longer lines up with the list made from it", "they line up")
