"""A Python stage picks its functions from `globals()` by their type and the start of their name. The file has another
global, which the stage never uses. `isinstance` on that one's stand-in fails the job, though every function that the stage
wants was sent. An earlier build ran it. Right: the numbers of plain Python. The control tests the name before the type."""

from _clients import conclude
from _plain import compare
from _stages import control

TOP = """
import inspect

TITLE = "night 1"

def step_double(n):
    return 2 * n

def step_square(n):
    return n * n

def answer(n):
    return [it(n) for name, it in sorted(globals().items()) if {first} and {second}]
"""
NAME, TYPE = 'name.startswith("step_")', "inspect.isfunction(it)"

control(compare("name", TOP.format(first=NAME, second=TYPE)) == (0, True))
is_right = compare("type", TOP.format(first=TYPE, second=NAME)) == (0, True)
conclude(not is_right and "a global that the stage does not use failed it", "it ran")
