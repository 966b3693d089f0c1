"""A NaN equals nothing, so `is`, `in` and a dict find NumPy's or `math`'s only if it is that very object. A pickle would copy it."""

import math
from typing import Any

import numpy as np


class _Nan:
    def __init__(self, module: object) -> None:
        self._module = module

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._module, "nan")


STAND_INS = {id(module.nan): _Nan(module) for module in (math, np)}
"""For a pickler's `persistent_id`, by the `id` of each."""
