"""A base class of a Python stage's file registers each subclass with an ABC of the standard library in `__init_subclass__`.
Workers now make the classes without such hooks, and the registration is not among what is sent. So `isinstance` takes the
other branch, with no fault and exit 0. Earlier builds ran the hook. Right: the numbers of plain Python, or a refusal. In the
control the ABC is the file's own."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

TOP = """
import abc
import numbers

class Own(abc.ABC):
    pass

class Gain:
    def __init_subclass__(cls):
        {abc}.register(cls)

class Flat(Gain):
    def __float__(self):
        return 2.0

def answer(n):
    gain = Flat()
    return [n * float(gain) if isinstance(gain, {abc}) else n]
"""

control(compare("own", TOP.format(abc="Own")) == (0, True))
wrong = silently_wrong({"standard": TOP.format(abc="numbers.Real")})
conclude(wrong and "exit 0, but the class was not registered", "it was registered")
