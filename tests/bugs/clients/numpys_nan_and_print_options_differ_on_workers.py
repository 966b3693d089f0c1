"""A script names `np.nan` as its mark for a missing value, or sets NumPy's print options at its top. Its stage must give
what plain Python gives; or it must be refused, or fail."""

from _clients import conclude
from _plain import compare, silently_wrong
from _stages import control

MISSING = """
MISSING = {mark}


def answer(n):
    reading = {mark} if n % 2 else float(n)
    return [-1.0 if reading is MISSING else reading]
"""
TEXT = """
np.set_printoptions(precision=2)


def answer(n):
    return [len(str(np.array([n / 7])))]
"""

control(compare("none", MISSING.format(mark="None")) == (0, True))
wrong = silently_wrong({"nan": MISSING.format(mark="np.nan"), "print_options": TEXT})
conclude(wrong and f"these finished with other numbers: {wrong}", "each gave what plain Python gives")
