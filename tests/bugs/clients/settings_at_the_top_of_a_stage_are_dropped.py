"""A Python stage's file sets a library up at its top: the rounding of `decimal`, or NumPy's handling of errors. Workers
never run those lines, and compute with the defaults, with no fault, no warning and exit 0. Right: the numbers of plain
Python, or a refusal. The control makes the setting where it computes."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

ROUNDING = """
import decimal
{top}

def answer(n):
    {inside}
    return [float((decimal.Decimal(n) + decimal.Decimal("0.5")).quantize(1))]
"""
HALF_UP = "decimal.getcontext().rounding = decimal.ROUND_HALF_UP"
ERRORS = """
np.seterr(all="raise")

def answer(n):
    try:
        return [1 / np.float64(n)]
    except FloatingPointError:
        return [0.0]
"""

control(compare("inside", ROUNDING.format(top="", inside=HALF_UP)) == (0, True))
wrong = silently_wrong({"rounding": ROUNDING.format(top=HALF_UP, inside=""), "errors": ERRORS})
conclude(
    wrong and f"exit 0, but workers ignored the setting of {' and '.join(wrong)}", "no setting was ignored"
)
