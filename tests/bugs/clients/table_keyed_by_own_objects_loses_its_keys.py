"""A Python stage has a dict or a set whose keys are objects of a frozen dataclass, and a method of that class looks in
it. On a worker no key is found, so bad baselines count as good, with no fault and exit 0. Right: the numbers of plain
Python, or a refusal. In the control a function looks in the table, and not a method."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
from dataclasses import dataclass

@dataclass(frozen=True)
class Baseline:
    first: int
    second: int
    {method}

{table}

def answer(n):
    baseline = Baseline(0, n)
    return [{use}]
"""
WEIGHTS = "WEIGHTS = {Baseline(0, 1): 0.0, Baseline(0, 2): 0.5}"
BAD = "BAD = {Baseline(0, 1), Baseline(0, 2)}"

control(
    compare("function", TOP.format(method="", table=WEIGHTS, use="WEIGHTS.get(baseline, 1.0)")) == (0, True)
)
wrong = silently_wrong(
    {
        "dict": TOP.format(
            method="def weight(self): return WEIGHTS.get(self, 1.0)", table=WEIGHTS, use="baseline.weight()"
        ),
        "set": TOP.format(
            method="def is_bad(self): return self in BAD", table=BAD, use="float(baseline.is_bad())"
        ),
    }
)
conclude(wrong and f"exit 0, but the keys of the {' and the '.join(wrong)} were not found", "no key was lost")
