"""Two functions of a Python stage's file share a `nonlocal` variable: one loads a gain, and the other applies it. On a worker each
has a variable of its own, so the default is applied, with no fault and exit 0. Right: the numbers of plain Python, or a refusal.
In the control they share a list."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
def calibration():
    gain = [1.0]
    def load():
        nonlocal gain
        {target} = [2.5]
    def apply(value):
        return value * gain[0]
    return load, apply

load, apply = calibration()

def answer(n):
    load()
    return [apply(n)]
"""

control(compare("list", TOP.format(target="gain[:]")) == (0, True))
wrong = silently_wrong({"variable": TOP.format(target="gain")})
conclude(wrong and "exit 0, but the loaded gain was not applied", "no default was applied")
