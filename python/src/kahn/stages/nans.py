"""A NaN equals nothing, so `is`, `in` and a dict find one only if it is that very object. A pickle would copy it."""

import math
import struct
from typing import Any

import numpy as np


class _Nan:
    def __init__(self, module: object) -> None:
        self._module = module

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._module, "nan")


STAND_INS = {id(module.nan): _Nan(module) for module in (math, np)}
"""For a pickler's `persistent_id`, by the `id` of each."""


def is_nan(value: object) -> bool:
    return type(value) is float and math.isnan(value)


def is_own_nan(value: object) -> bool:
    """Python's or NumPy's, but no module's."""
    return isinstance(value, float | np.floating) and math.isnan(value) and id(value) not in STAND_INS


class Nans:
    """The others of one pickle. Each is there as a `bytes` of its own, which a pickle does not copy."""

    def __init__(self) -> None:
        # Each is kept beside its `id`, which could otherwise pass to another object.
        self._bits: dict[int, tuple[object, bytes]] = {}
        self._made: dict[int, tuple[bytes, float]] = {}

    def bits(self, nan: object) -> bytes:
        return self._bits.setdefault(id(nan), (nan, struct.pack("d", nan)))[1]

    def nan(self, bits: bytes) -> float:
        return self._made.setdefault(id(bits), (bits, struct.unpack("d", bits)[0]))[1]

    def made(self) -> list[float]:
        return [nan for _, nan in self._made.values()]
