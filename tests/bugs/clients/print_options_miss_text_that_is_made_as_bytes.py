"""A script sets NumPy's print options, and its stage makes text with a format of bytes, or with `astype`. It must save what
plain Python gives. The control uses a format of text."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

DIGITS = "np.set_printoptions(precision=2)\ndef answer(n):\n    return [len({} % np.array([n / 7 + 1 / 3]))]"
LEGACY = """np.set_printoptions(legacy='1.13')
def answer(n):
    return np.array([n / 7 + 1 / 3]).astype('U32').astype(float)"""

control(compare("text", DIGITS.format("'%a'")) == (0, True))
wrong = silently_wrong({"bytes": DIGITS.format("b'%a'"), "astype": LEGACY})
conclude(wrong and f"{wrong} had the default options", "each is as in plain Python")
